// Paths that measure the server: loading, scanning and granting locks, from many connections.
#include <fmt/format.h>

#include "bench/paths/lab.hpp"
#include "bench/work/parallel.hpp"

namespace strake::bench {
namespace {

constexpr std::size_t connections = 8;
constexpr std::size_t objects_per_commit = 10'000;

// One connection, with a file of its own.
struct Lane {
  Database database;
  FileId file;
  std::vector<ObjectId> ids;

  std::size_t load(std::size_t count, Bytes bytes) {
    for (std::size_t left = count; left > 0;) {
      const std::size_t before = ids.size();
      const std::size_t batch = std::min(left, objects_per_commit);
      database.update([&](Transaction& update) {
        ids.resize(before);
        while (ids.size() < before + batch) ids.push_back(update.create(file, bytes));
      });
      left -= batch;
    }
    return count;
  }

  std::size_t scan() {
    return database.view(
        [&](View& view) { return expect(count_of(view.scan(file)), ids.size(), "scanned"); });
  }

  // Calls `each` for one object on each of many pages, in an update that then writes one. The
  // server grants a lock on every page, whether it hears of them one by one or with the commit.
  template <class Each>
  std::size_t lock(std::size_t transactions, Bytes bytes, Each each) {
    constexpr std::size_t apart = 8192 / object_size + 1;
    const std::size_t pages = std::min<std::size_t>(100, ids.size() / apart);
    for (std::size_t i = 0; i < transactions; ++i) {
      database.update([&](Transaction& update) {
        for (std::size_t page = 0; page < pages; ++page) each(update, ids[page * apart]);
        update.write(ids.front(), bytes.first(object_size - i % 2));
      });
    }
    return transactions * pages;
  }
};

}  // namespace

void time_bulk(Lab& lab) {
  std::vector<Lane> lanes;
  while (lanes.size() < connections) {
    lanes.push_back({lab.connect({.cache_bytes = std::size_t{16} << 20}), lab.new_file()});
  }
  const auto bytes = lab.noise(object_size);
  const auto time = [&](const char* name, const char* unit,
                        const std::function<std::size_t(Lane&)>& body) {
    for (const std::size_t count : {std::size_t{1}, connections}) {
      lab.time(fmt::format("{}, {} at once", name, count), unit, [&] {
        std::atomic<std::size_t> units = 0;
        in_parallel(count, [&](std::size_t lane) { units += body(lanes[lane]); });
        return units.load();
      });
    }
  };

  time("bulk load", "object", [&](Lane& lane) { return lane.load(lab.sized(500'000), bytes); });
  time("scan past the cache", "object", &Lane::scan);
  time("locks sent with a commit", "lock", [&](Lane& lane) {
    return lane.lock(lab.sized(200), bytes,
                     [](Transaction& update, ObjectId id) { update.read(id); });
  });
  time("locks asked for one by one", "lock", [&](Lane& lane) {
    return lane.lock(lab.sized(20), bytes,
                     [](Transaction& update, ObjectId id) { update.read_for_update(id); });
  });
  lab.time(
      "drop_file", "object",
      [&] {
        lab.drop_all();
        std::size_t dropped = 0;
        for (Lane& lane : lanes) dropped += std::exchange(lane.ids, {}).size();
        return dropped;
      },
      [&] {
        if (!lanes.front().ids.empty()) return;
        lanes.front().file = lab.new_file();
        lanes.front().load(lab.sized(500'000), bytes);
      });
}

}  // namespace strake::bench
