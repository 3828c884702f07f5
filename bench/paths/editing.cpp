// What an editor adds to reading and writing: undo, and hearing of changes.
#include <fmt/format.h>

#include "bench/paths/check_outs.hpp"
#include "bench/paths/lab.hpp"

namespace strake::bench {
namespace {

std::size_t write_all(Lab& lab, Transaction& update, std::span<const ObjectId> ids) {
  const auto bytes = lab.noise(object_size);
  for (const ObjectId id : ids) update.write(id, bytes);
  return ids.size();
}

void time_undo(Lab& lab, std::size_t count) {
  const FileId file = lab.new_file();
  const auto ids = lab.fill(file, count, object_size);
  const auto bytes = lab.noise(object_size);
  lab.time_update(fmt::format("write {} and roll back", count), "object", [&](Transaction& update) {
    const Savepoint savepoint = update.savepoint();
    write_all(lab, update, ids);
    update.roll_back(savepoint);
    return count;
  });
  lab.time_update(fmt::format("reserve and create {}", count), "object", [&](Transaction& update) {
    for (std::size_t i = 0; i < count; ++i)
      update.create_at(update.reserve(file, object_size), bytes);
    return count;
  });
  const auto erase = [&](Transaction& update) {
    for (const ObjectId id : ids) update.erase(id);
  };
  const auto revive = [&](Transaction& update) {
    for (const ObjectId id : ids) update.create_at(id, bytes);
    return count;
  };
  lab.time_update(fmt::format("revive {}", count), "object", revive,
                  [&] { lab.database().update(erase); });
}

void time_watching(Lab& lab, std::size_t count) {
  const auto ids = lab.fill(lab.new_file(), count, object_size);
  Database other = lab.connect();
  lab.time(fmt::format("watch {}", count), "object", [&] {
    std::ignore = other.watch(ids);
    return count;
  });
  Watch watch = lab.database().watch(ids);
  lab.time(fmt::format("write {} and hear of it", count), "object", [&] {
    lab.database().update([&](Transaction& update) { write_all(lab, update, ids); });
    // News may come after the acknowledgement.
    return expect(watch.next(std::chrono::minutes(1)).changes.size(), count, "changes told");
  });
}

}  // namespace

void time_editing(Lab& lab) {
  for (const std::size_t count : {std::size_t{1}, lab.sized(50'000)}) time_undo(lab, count);
  for (const std::size_t count : {std::size_t{1}, lab.sized(10'000)}) time_watching(lab, count);
  time_check_outs(lab);
}

}  // namespace strake::bench
