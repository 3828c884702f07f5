// What finding and binding keys costs a client that lacks the tree.
#include <fmt/format.h>

#include "rules/raw_client.hpp"
#include "rules/traffic_stage.hpp"

namespace strake::sim {
namespace {

// The index has the even numbers, with keys so long that it is four levels deep.
class DeepIndex : public TrafficStage {
 protected:
  static constexpr std::size_t size = 3000;

  static std::string key(std::size_t number) { return fmt::format("{:0>500}", number); }
  static ObjectId value(std::size_t number) { return ObjectId{number + 1}; }

  // 200 of its numbers, far apart.
  static std::vector<std::size_t> numbers() {
    std::vector<std::size_t> all(200);
    for (std::size_t i = 0; i < all.size(); ++i) all[i] = 2 * (i * 7919 % size);
    return all;
  }

  void expect_many(View& view) const {
    std::vector<std::string> keys;
    View::Found expected;
    for (const std::size_t number : numbers()) {
      keys.push_back(key(number + (number % 3)));
      expected.push_back(number % 3 == 1 || number + (number % 3) == 2 * size
                             ? std::nullopt
                             : std::optional(value(number + (number % 3))));
    }
    EXPECT_EQ(view.lookup_many(index, keys), expected);
  }

  const IndexId index = a.db.update([](Transaction& txn) {
    const IndexId made = txn.create_index("deep");
    for (std::size_t i = 0; i < size; ++i) txn.bind(made, key(2 * i), value(2 * i));
    return made;
  });
};

TEST_F(DeepIndex, ALookupTakesOneRoundTrip) {
  for (const std::size_t number : {1000, 5001, 1400, 3, 4000}) {
    const Cost cost = cost_of_view(cold.db, [&](View& view) {
      EXPECT_EQ(view.lookup(index, key(number)).has_value(), number % 2 == 0);
    });
    EXPECT_EQ(cost.round_trips, 1) << number;
    pass(2 * lease);  // So that what it has needs confirming too.
  }
}

TEST_F(DeepIndex, ALookupInAnUpdateTakesOneRoundTrip) {
  pass(settings.neighbourhood_unrest);
  for (const std::size_t number : {1000, 5001}) {
    Transaction txn = cold.db.begin();
    const Cost cost = cost_of(
        cold.db, [&] { EXPECT_EQ(txn.lookup(index, key(number)).has_value(), number % 2 == 0); });
    EXPECT_EQ(cost.round_trips, 1) << number;
  }
}

TEST_F(DeepIndex, ALookupFromDiskTakesOneRoundTrip) {
  leave_all_on_disk();
  EXPECT_EQ(cost_of_view(cold.db, [&](View& view) { view.lookup(index, key(2)); }).round_trips, 1);
  EXPECT_GT(disk_reads, 0);
}

TEST_F(DeepIndex, ANameTakesOneRoundTrip) {
  a.db.update([&](Transaction& txn) { txn.bind("p", p); });
  const Cost cost = cost_of_view(cold.db, [&](View& view) { EXPECT_EQ(view.lookup("p"), p); });
  EXPECT_EQ(cost.round_trips, 1);
}

TEST_F(DeepIndex, ALookupIsNotSentWhatItHas) {
  const auto look = [&](View& view) { view.lookup(index, key(1000)); };
  cold.db.view(look);
  pass(2 * lease);
  EXPECT_LT(cost_of_view(cold.db, look).bytes, 500);
}

TEST_F(DeepIndex, T15ManyLookupsTakeOneRoundTrip) {
  EXPECT_EQ(cost_of_view(cold.db, [&](View& view) { expect_many(view); }).round_trips, 1);
  Transaction txn = c.db.begin();
  EXPECT_EQ(cost_of(c.db, [&] { expect_many(txn); }).round_trips, 2);  // One is to lock.
}

TEST_F(DeepIndex, AnUpdateReadsKeysFromLeavesThatOthersAreChangingWithoutAskingForEach) {
  const auto rebind = [&](std::size_t number) {
    b.db.update([&](Transaction& txn) { txn.rebind(index, key(number), q); });
  };
  const auto read_all = [&](View& view) {
    for (std::size_t n = 0; n < 100; n += 4) EXPECT_EQ(view.lookup(index, key(n)), value(n));
  };
  for (int round = 0; round < 3; ++round) {
    for (std::size_t n = 2; n < 100; n += 4) rebind(n);
    cold.db.view(read_all);
  }
  Transaction txn = cold.db.begin();
  EXPECT_LE(cost_of(cold.db, [&] { read_all(txn); }).round_trips, 2);
  set(txn, p, "it saw them all");
  rebind(40);
  EXPECT_THROW(txn.commit(), Conflict);
}

// Its one leaf is too thin to be read unlocked, and others keep changing it.
class SmallSharedIndex : public TrafficStage {
 protected:
  SmallSharedIndex() {
    for (int round = 0; round < 3; ++round) {
      cold.db.view([&](View& view) { view.lookup(index, "0"); });
      b.db.update([&](Transaction& txn) { txn.rebind(index, "theirs", q); });
    }
  }

  const IndexId index = a.db.update([&](Transaction& txn) {
    const IndexId made = txn.create_index("small");
    for (int i = 0; i < 40; ++i) txn.bind(made, std::to_string(i), p);
    return made;
  });
};

TEST_F(SmallSharedIndex, AnUpdateAsksOnceForAllOfItsKeys) {
  Transaction txn = cold.db.begin();
  const Cost cost = cost_of(cold.db, [&] {
    for (int i = 0; i < 40; ++i) EXPECT_EQ(txn.lookup(index, std::to_string(i)), p);
  });
  EXPECT_EQ(cost.round_trips, 1);
}

TEST_F(DeepIndex, ManyLookupsInAnUpdateAreLocked) {
  Transaction txn = cold.db.begin();
  const std::vector keys{key(10), key(2001)};
  txn.lookup_many(index, keys);
  set(txn, p, "it was absent");
  b.db.update([&](Transaction& other) { other.bind(index, key(2001), q); });
  EXPECT_THROW(txn.commit(), Conflict);
}

TEST_F(DeepIndex, ManyLookupsSeeTheTransactionsOwnChanges) {
  Transaction txn = cold.db.begin();
  txn.bind(index, key(1), p);
  txn.unbind(index, key(2));
  const IndexId fresh = txn.create_index("fresh");
  const std::vector keys{key(1), key(2), key(4), key(1)};
  txn.bind_many(fresh, std::array{Binding<ObjectId>{keys[1], q}});
  EXPECT_EQ(txn.lookup_many(index, keys), (View::Found{p, {}, value(4), p}));
  EXPECT_EQ(txn.lookup_many(fresh, keys), (View::Found{{}, q, {}, {}}));
}

TEST_F(DeepIndex, ManyBindsAreAllOrNothing) {
  const std::vector keys{key(1), key(4), key(3)};
  cold.db.update([&](Transaction& txn) {
    using Bindings = std::vector<Binding<ObjectId>>;
    EXPECT_THROW(txn.bind_many(index, Bindings{{keys[0], p}, {keys[1], p}}), AlreadyExists);
    EXPECT_THROW(txn.bind_many(index, Bindings{{keys[0], p}, {keys[0], q}}), AlreadyExists);
    EXPECT_THROW(txn.bind_many(index, Bindings{{keys[0], p}, {keys[2], {}}}), NotFound);
    const std::string too_long(max_key + 1, 'k');
    EXPECT_THROW(txn.bind_many(index, Bindings{{keys[0], p}, {too_long, q}}), LimitExceeded);
    EXPECT_THROW(txn.bind_many(IndexId{9999}, Bindings{{keys[0], p}}), NotFound);
    txn.bind_many(index, Bindings{{keys[2], q}});
  });
  EXPECT_EQ(b.db.view([&](View& view) { return view.lookup_many(index, keys); }),
            (View::Found{{}, value(4), q}));
}

TEST_F(DeepIndex, SeeksThatMakeNoSenseStayWithinTheirBudget) {
  RawClient raw(world, "raw");
  protocol::Fetch fetch{.key = 1, .reach_bytes = 20'000};
  for (PageId page = 0; page < limits::seeks_per_fetch; ++page) {
    fetch.seeks.push_back({page * 2, "", page % 3, true});
  }
  const protocol::Reply reply = raw.ask(fetch, {.anchored = {1}});
  std::size_t bytes = 0;
  for (const auto& page : std::get<protocol::Pages>(reply).reached) bytes += page.content.size();
  EXPECT_GT(bytes, 0);
  EXPECT_LT(bytes, fetch.reach_bytes * 11 / 10);

  fetch.seeks.emplace_back();
  raw.ask(fetch);
  EXPECT_TRUE(raw.closed());
}

}  // namespace
}  // namespace strake::sim
