#include <stop_token>
#include <thread>

#include <fmt/format.h>

#include "bench/paths/lab.hpp"
#include "bench/work/parallel.hpp"

namespace strake::bench {
namespace {

std::string key_for(std::size_t number) { return fmt::format("part-{:08}", number); }

// Calls `change` for each number below `count`, a tenth of them in each transaction.
template <class Change>
std::size_t in_tenths(Database& database, std::size_t count, Change change) {
  for (std::size_t tenth = 0; tenth < 10; ++tenth) {
    database.update([&](Transaction& update) {
      for (auto number = count * tenth / 10; number < count * (tenth + 1) / 10; ++number) {
        change(update, number);
      }
    });
  }
  return count;
}

void time_lookups(Lab& lab, Database& database, IndexId index, std::size_t count) {
  std::vector<std::pair<std::string, ObjectId>> wanted(count / 100);
  const auto draw = [&] {
    for (auto& [key, id] : wanted) {
      const std::size_t number = lab.random().below(count);
      key = key_for(number);
      id = ObjectId{number + 1};
    }
  };
  const auto look_up = [&](View& view) {
    const auto is_right = [&](const auto& pair) {
      return view.lookup(index, pair.first) == pair.second;
    };
    return expect(std::ranges::count_if(wanted, is_right), wanted.size(), "keys found");
  };
  const auto scan = [&](View& view) { return expect(count_of(view.scan(index)), count, "keys"); };
  for (const char* cache : {"cold", "warm"}) {
    lab.time(fmt::format("scan {} keys, {}", count, cache), "key",
             [&] { return database.view(scan); });
  }
  lab.time(
      fmt::format("lookup among {} cached keys", count), "key",
      [&] { return database.view(look_up); }, draw);
}

void time_big_index(Lab& lab) {
  const std::size_t count = lab.sized(1'000'000) * (lab.quick() ? 1 : 10);
  Database database = lab.connect({.cache_bytes = std::size_t{1} << 30});
  IndexId index{};
  const auto bind = [&](Transaction& update, std::size_t number) {
    update.bind(index, key_for(number), ObjectId{number + 1});
  };
  const auto unbind = [&](Transaction& update, std::size_t number) {
    update.unbind(index, key_for(number));
  };
  lab.time(
      fmt::format("bind {} ascending keys", count), "key",
      [&] { return in_tenths(database, count, bind); }, [&] { index = lab.new_index(); });
  time_lookups(lab, database, index, count);
  in_tenths(database, count, unbind);  // It is too large to drop at once.
}

std::string random_key(Random& random) {
  std::string key(22, ' ');  // As long as the global ids of CAD models.
  for (char& byte : key) byte = static_cast<char>(random.below(256));
  return key;
}

void add_keys_until(Database database, IndexId index, Random random, const std::stop_token& stop) {
  for (; !stop.stop_requested(); std::this_thread::sleep_for(std::chrono::milliseconds(20))) {
    const std::string key = random_key(random);
    database.update([&](Transaction& update) { update.bind(index, key, ObjectId{2}); });
  }
}

// Four other clients add keys all over the index meanwhile.
void time_import(Lab& lab, std::size_t batch) {
  const std::size_t count = lab.sized(1'000'000);
  Database importer = lab.connect();
  IndexId index{};
  const auto import = [&] {
    for (std::size_t done = 0; done < count; done += batch) {
      std::vector<std::string> keys(std::min(batch, count - done));
      std::vector<Binding<ObjectId>> bindings;
      bindings.reserve(keys.size());
      for (std::string& key : keys) {
        key = random_key(lab.random());
        bindings.push_back({key, ObjectId{1}});
      }
      importer.update([&](Transaction& update) { update.bind_many(index, bindings); });
    }
  };
  const auto beside_others = [&] {
    std::stop_source ended;
    in_parallel(5, [&](std::size_t client) {
      if (client > 0) return add_keys_until(lab.connect(), index, {client}, ended.get_token());
      try {
        import();
      } catch (...) {
        ended.request_stop();
        throw;
      }
      ended.request_stop();
    });
    return count;
  };
  lab.time(fmt::format("import {} random keys, {} to a commit", count, batch), "key", beside_others,
           [&] { index = lab.new_index(); });
}

void time_rival_inserters(Lab& lab) {
  std::vector<Database> clients;
  while (clients.size() < 16) clients.push_back(lab.connect());
  const std::size_t count = lab.sized(32'000);
  std::atomic<std::size_t> attempts = 0;
  IndexId index{};
  const auto insert_all = [&] {
    Dealer numbers(count);
    in_parallel(clients.size(), [&](std::size_t client) {
      while (const auto number = numbers.next()) {
        clients[client].update([&](Transaction& update) {
          ++attempts;
          update.bind(index, key_for(*number), ObjectId{1});
        });
      }
    });
    return attempts.exchange(0);
  };
  // Reruns show as more units than there are keys.
  lab.time(fmt::format("bind {} ascending keys singly, 16 clients", count), "attempt", insert_all,
           [&] { index = lab.new_index(); });
}

}  // namespace

void time_indexes(Lab& lab) {
  time_big_index(lab);
  time_rival_inserters(lab);
  for (const std::size_t batch : {1000, 50'000}) time_import(lab, batch);
}

}  // namespace strake::bench
