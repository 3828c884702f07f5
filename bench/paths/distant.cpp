// A client that is far away and has nothing cached, where round trips are all that counts.
#include <fmt/format.h>

#include "bench/paths/far.hpp"

namespace strake::bench {
namespace {

constexpr std::size_t chain_links = 60;
constexpr std::size_t keys_at_once = 200;

// Runs `body` once, on a new connection.
void measure_cold(Lab& lab, const std::string& name, const std::string& unit, std::size_t units,
                  const std::function<void(Database&)>& body) {
  const FarSite site(lab);
  Database database = site.connect();
  const auto [seconds, traffic] = Outlay::of(database, [&] { body(database); });
  lab.report({name,
              unit,
              1,
              static_cast<double>(units),
              seconds,
              {{"round_trips", traffic.round_trips}, {"bytes_received", traffic.bytes_received}}});
}

// The links are scattered over a file, and each begins with the id of the next.
void measure_chain(Lab& lab, std::vector<ObjectId> ids) {
  ObjectId first{};
  for (std::size_t i = 0; i < chain_links; ++i) {
    std::swap(ids[i], ids[lab.random().between(i, ids.size() - 1)]);
  }
  lab.database().update([&](Transaction& update) {
    first = ObjectId{};
    for (const ObjectId id : std::span(ids).first(chain_links)) {
      auto link = lab.noise(object_size);
      store(link.data(), std::exchange(first, id));
      update.write(id, link);
    }
  });
  for (const bool hinted : {false, true}) {
    const std::string name = hinted ? "far, follow a chain with a hint" : "far, follow a chain";
    measure_cold(lab, name, "link", chain_links, [&](Database& database) {
      database.view([&](View& view) {
        if (hinted) view.prefetch({&first, 1}, Follow{});
        std::size_t links = 0;
        for (ObjectId id = first; id != ObjectId{}; ++links)
          id = load<ObjectId>(view.read(id).data());
        expect(links, chain_links, "links");
      });
    });
  }
}

void measure_second_scan(Lab& lab, FileId file, std::size_t objects) {
  const FarSite site(lab);
  Database database = site.connect();
  const auto scan = [&] {
    database.view([&](View& view) { expect(count_of(view.scan(file)), objects, "objects"); });
  };
  scan();
  const auto [seconds, traffic] = Outlay::of(database, scan);
  const double share =
      static_cast<double>(traffic.bytes_received) / static_cast<double>(objects * object_size);
  lab.report({"far, scan an unchanged file again",
              "object",
              1,
              static_cast<double>(objects),
              seconds,
              {{"round_trips", traffic.round_trips}, {"share_of_its_bytes", share}}});
}

// The index has the even numbers, and odd ones are added.
void measure_index(Lab& lab) {
  const std::size_t size = lab.sized(100'000);
  const auto key = [](std::size_t number) { return fmt::format("part-{:08}", number); };
  const IndexId index = lab.new_index();
  lab.database().update([&](Transaction& update) {
    for (std::size_t i = 0; i < size; ++i) update.bind(index, key(2 * i), ObjectId{i + 1});
  });
  std::vector<std::size_t> places;
  while (places.size() < keys_at_once) places.push_back(places.size() * 7919 % size);

  std::vector<std::string> present;
  std::vector<std::string> added;
  View::Found ids;
  for (const std::size_t i : places) {
    present.push_back(key(2 * i));
    added.push_back(key((2 * i) + 1));
    ids.emplace_back(ObjectId{i + 1});
  }
  std::vector<Binding<ObjectId>> bindings;
  bindings.reserve(added.size());
  for (const std::string& one : added) bindings.push_back({one, ObjectId{1}});

  measure_cold(lab, "far, look up a key", "key", 1, [&](Database& database) {
    database.view([&](View& view) { expect(view.lookup(index, present[1]) == ids[1], 1, "keys"); });
  });
  measure_cold(lab, "far, look up scattered keys", "key", keys_at_once, [&](Database& database) {
    database.view([&](View& view) {
      if (view.lookup_many(index, present) != ids) throw WrongAnswer("the index has lost a key");
    });
  });
  measure_cold(lab, "far, bind scattered keys", "key", keys_at_once, [&](Database& database) {
    database.update([&](Transaction& update) { update.bind_many(index, bindings); });
  });
  for (std::size_t i = 0; i < keys_at_once; ++i) bindings[i].key = added[i] = key(0) + key(i);
  measure_cold(lab, "far, bind keys that split a leaf", "key", keys_at_once,
               [&](Database& database) {
                 database.update([&](Transaction& update) { update.bind_many(index, bindings); });
               });
  lab.database().view(
      [&](View& view) { expect(count_of(view.scan(index)), size + (2 * keys_at_once), "keys"); });
}

}  // namespace

void time_distant_client(Lab& lab) {
  const FileId file = lab.new_file();
  const std::vector<ObjectId> ids = lab.fill(file, lab.sized(50'000), object_size);
  measure_chain(lab, ids);
  measure_second_scan(lab, file, ids.size());
  measure_index(lab);
}

}  // namespace strake::bench
