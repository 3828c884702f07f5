// Each call of the library by itself, from one connection, on small and large inputs.
#include <fmt/format.h>

#include "bench/paths/lab.hpp"

namespace strake::bench {
namespace {

// Repeats a call that is too quick to time alone.
template <class Call>
auto thousand(Call call) {
  return [call] {
    for (int i = 0; i < 1000; ++i) call();
    return 1000;
  };
}

template <class Call>
auto once(Call call) {
  return [call](auto&... arguments) {
    call(arguments...);
    return 1;
  };
}

// Makes a call for each id, within a transaction.
template <class Call>
auto for_each(const std::vector<ObjectId>& ids, Call call) {
  return [&ids, call](auto& transaction) {
    for (const ObjectId id : ids) call(transaction, id);
    return ids.size();
  };
}

std::vector<ObjectId> shuffled(std::vector<ObjectId> ids, Random& random) {
  for (std::size_t i = ids.size(); i > 1; --i) std::swap(ids[i - 1], ids[random.below(i)]);
  return ids;
}

void read_one(View& view, ObjectId id) { expect(view.read(id).size(), object_size, "size read"); }

void time_reads(Lab& lab) {
  const FileId file = lab.new_file();
  const auto all = lab.fill(file, lab.sized(100'000), object_size);
  const auto scattered = shuffled(all, lab.random());
  const std::vector one(all.begin(), all.begin() + 1);
  const std::vector few(scattered.begin(), scattered.begin() + 500);
  const std::vector adjacent(all.begin(), all.begin() + 500);

  lab.time_view("read 1", "object", for_each(one, read_one));
  lab.time_view("read 500 adjacent", "object", for_each(adjacent, read_one));
  lab.time_view("read 500 scattered", "object", for_each(few, read_one));
  lab.time_view("prefetch and read 500 scattered", "object", [&](View& view) {
    view.prefetch(few);
    return for_each(few, read_one)(view);
  });
  lab.time_view("read a file in order", "object", for_each(all, read_one));
  lab.time_view("read a file at random", "object", for_each(scattered, read_one));
  lab.time_view("scan a file", "object", [&](View& view) {
    return expect(count_of(view.scan(file)), all.size(), "scanned");
  });
  lab.time_cold_and_warm("read a file in order in an update", "object", [&](Database& database) {
    return database.update(for_each(all, read_one));
  });
  lab.time_update(
      "read_for_update 500 scattered", "object",
      for_each(few, [](Transaction& update, ObjectId id) { update.read_for_update(id); }));

  // Each object holds the id of the next, which is on another page.
  lab.database().update([&](Transaction& update) {
    for (std::size_t i = 0; i < all.size(); ++i) {
      update.patch(scattered[i], 0, std::as_bytes(std::span(&scattered[(i + 1) % all.size()], 1)));
    }
  });
  lab.time_view("chase references", "step", [&](View& view) {
    std::size_t steps = 1;
    for (ObjectId id = scattered[1]; id != scattered[0]; ++steps)
      id = load<ObjectId>(view.read(id).data());
    return expect(steps, all.size(), "steps round the ring");
  });
}

void time_writes(Lab& lab, std::size_t count) {
  const FileId file = lab.new_file();
  auto ids = lab.fill(file, count, object_size);
  auto bytes = lab.noise(object_size);
  const auto time = [&](const char* call, const auto& each, const std::function<void()>& prepare) {
    lab.time_update(fmt::format("{} {} and commit", call, count), "object", for_each(ids, each),
                    prepare);
  };
  const auto new_bytes = [&] { bytes = lab.noise(object_size); };
  const auto new_objects = [&] { ids = lab.fill(file, count, object_size); };

  time("write", [&](Transaction& update, ObjectId id) { update.write(id, bytes); }, new_bytes);
  time(
      "patch",
      [&](Transaction& update, ObjectId id) { update.patch(id, 8, Bytes(bytes).first(8)); },
      new_bytes);
  time("create", [&](Transaction& update, ObjectId) { update.create(file, bytes); }, {});
  time(
      "create_near", [&](Transaction& update, ObjectId id) { update.create_near(id, bytes); },
      new_objects);
  time("erase", [](Transaction& update, ObjectId id) { update.erase(id); }, new_objects);
  new_objects();
  lab.time(fmt::format("write {} and abort", count), "object", [&] {
    Transaction update = lab.database().begin();
    for (const ObjectId id : ids) update.write(id, bytes);
    update.abort();
    return count;
  });
}

void time_large(Lab& lab, std::size_t size) {
  const FileId file = lab.new_file();
  const ObjectId id = lab.fill(file, 1, size).front();
  std::vector<std::byte> bytes;
  const auto new_bytes = [&] { bytes = lab.noise(size); };
  const auto name = [&](const char* call) { return fmt::format("{} {} KB", call, size >> 10); };
  const auto time = [&](const char* call, const std::function<void(Transaction&)>& body) {
    lab.time_update(
        name(call), "byte",
        [&](Transaction& update) {
          body(update);
          return size;
        },
        new_bytes);
  };

  time("create", [&](Transaction& update) { update.create(file, bytes); });
  time("write", [&](Transaction& update) { update.write(id, bytes); });
  lab.time_view(name("read"), "byte",
                [&](View& view) { return expect(view.read(id).size(), size, "size read"); });
  lab.time_view(name("read_range 100 bytes of"), "call", once([&](View& view) {
                  std::array<std::byte, 100> piece{};
                  view.read_range(id, size / 2, piece);
                  expect(load<std::uint64_t>(piece.data()), load<std::uint64_t>(&bytes[size / 2]),
                         "bytes read");
                }));
  lab.time_update(name("patch 8 bytes of"), "call",
                  once([&](Transaction& update) { update.patch(id, size / 2, lab.noise(8)); }));
  lab.time(name("upload"), "byte", [&] {
    Upload upload = lab.database().upload();
    upload.append(bytes);
    lab.database().update([&](Transaction& update) { update.create(file, upload); });
    return size;
  });
}

void time_keys(Lab& lab, ObjectId id, std::size_t count) {
  IndexId index{};
  std::vector<std::string> keys(count);
  for (std::string& key : keys) key = fmt::format("part/{:016x}", lab.random().next());
  const auto each = [&](auto call) {
    return [&keys, call](auto& transaction) {
      for (const std::string& key : keys) call(transaction, key);
      return keys.size();
    };
  };
  const auto name = [&](const char* call) { return fmt::format("{} {} keys", call, count); };
  const auto bind_all =
      each([&](Transaction& update, const std::string& key) { update.rebind(index, key, id); });

  lab.time_update(name("bind"), "key", bind_all, [&] { index = lab.new_index(); });
  lab.time_view(name("lookup"), "key", each([&](View& view, const std::string& key) {
                  expect(view.lookup(index, key) == id ? 1 : 0, 1, "keys found");
                }));
  lab.time_view(name("scan"), "key", [&](View& view) {
    return expect(count_of(view.scan(index)), count, "keys scanned");
  });
  lab.time_update(name("unbind"), "key", each([&](Transaction& update, const std::string& key) {
                    update.unbind(index, key);
                  }),
                  [&] { lab.database().update(bind_all); });
}

}  // namespace

void time_sessions(Lab& lab) {
  Database& database = lab.database();
  const auto ids = lab.fill(lab.new_file(), lab.sized(10'000), object_size);
  lab.time("connect and close", "call", once([&] { std::ignore = lab.connect(); }));
  lab.time("empty view", "call", thousand([&] { database.view([](View&) {}); }));
  lab.time("empty update", "call", thousand([&] { database.update([](Transaction&) {}); }));
  lab.time("new_transaction_id", "call", thousand([&] { database.new_transaction_id(); }));
  lab.time("counters", "call", thousand([&] { std::ignore = database.counters(); }));
  lab.time("status_json", "call", once([&] { std::ignore = database.status_json(); }));

  const TransactionId id = database.new_transaction_id();
  const auto touch = [&](Transaction& update) { update.write(ids[0], lab.noise(object_size)); };
  database.update(touch, {.id = id});
  lab.time("outcome", "call", [&] {
    return expect(database.outcome(id).outcome == Outcome::committed ? 1 : 0, 1, "committed");
  });
  lab.time("claim 1", "object", once([&] { std::ignore = database.claim(ids[0]); }));
  lab.time(fmt::format("claim {}", ids.size()), "object", [&] {
    std::ignore = database.claim(ids);
    return ids.size();
  });

  Database other = lab.connect();
  lab.time("share a view and join it", "call", once([&] {
             View view = database.begin_view();
             other.view([&](View& joined) { read_one(joined, ids[0]); }, view.share());
           }));
}

void time_objects(Lab& lab) {
  time_reads(lab);
  for (const std::size_t count : {std::size_t{1}, std::size_t{100}, lab.sized(50'000)})
    time_writes(lab, count);
}

void time_large_objects(Lab& lab) {
  for (const std::size_t kilobytes : {std::size_t{16}, std::size_t{1024}, lab.sized(65'536)}) {
    time_large(lab, kilobytes << 10);
  }
}

void time_names(Lab& lab) {
  const ObjectId id = lab.fill(lab.new_file(), 1, object_size).front();
  const std::string name = lab.new_name();
  const auto update = [&](auto body) { return [&lab, body] { lab.database().update(body); }; };
  const auto bind = [&](Transaction& transaction) { transaction.rebind(name, id); };
  const auto unbind = [&](Transaction& transaction) { transaction.unbind(name); };

  lab.time_view("lookup an absent name", "call",
                [&](View& view) { return expect(view.lookup(name) ? 0 : 1, 1, "absent"); });
  lab.time_update("unbind a name", "call", once(unbind), update(bind));
  lab.time("create_file", "call", once([&] { std::ignore = lab.new_file(); }));
  for (const std::size_t count : {std::size_t{1}, lab.sized(100'000)}) time_keys(lab, id, count);
}

}  // namespace strake::bench
