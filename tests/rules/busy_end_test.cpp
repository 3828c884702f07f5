// The end of an index that changes too often to be cached. The server finds the leaf there.
#include <deque>

#include <fmt/format.h>

#include "rules/raw_client.hpp"
#include "rules/traffic_stage.hpp"

namespace strake::sim {
namespace {

// The parameter is the order in which the newest key comes first.
class BusyEnd : public TrafficStage, public testing::WithParamInterface<Order> {
 protected:
  BusyEnd() {
    add(b, 3000);
    // A table with no room tracks no node, as if each were busy.
    server.options.core.tracked_runs = 0;
    restart_server();
    add(a, 1);
  }

  static std::string key(int age) {
    return fmt::format("{:024}", GetParam() == Order::descending ? age : 1'000'000 - age);
  }
  void add(Actor& actor, int count) {
    actor.db.update([&](Transaction& txn) {
      for (int i = 0; i < count; ++i) txn.bind(index, key(added + i), p);
    });
    added += count;
  }
  void expect_newest(View& view, int newest, int count) const {
    auto scan = view.scan(index, {}, GetParam());
    for (int i = 1; i <= count; ++i) {
      const auto* binding = scan.next();
      ASSERT_NE(binding, nullptr);
      ASSERT_EQ(binding->key, key(newest - i));
    }
    EXPECT_EQ(scan.next() == nullptr, count == newest);
  }
  Cost cost_of_newest(int count) {
    return cost_of_view(a.db, [&](View& view) { expect_newest(view, added, count); });
  }

  const IndexId index = a.db.update([](Transaction& txn) { return txn.create_index("log"); });
  int added = 0;
};

INSTANTIATE_TEST_SUITE_P(Either, BusyEnd, testing::Values(Order::ascending, Order::descending));

TEST_P(BusyEnd, AnInsertWithAnOldBranchLocksNoBranch) {
  std::ignore = a.db.update(
      [&](Transaction& txn) { return txn.scan(index, {}, GetParam()).next() != nullptr; });
  Transaction txn = a.db.begin();
  std::ignore = txn.lookup_many(index, std::vector{key(0)});  // It keeps the branches from here on.
  add(b, 1000);
  txn.bind(index, key(added++), p);
  b.db.update([&](Transaction& splitter) {
    std::ignore = splitter.scan(index, {}, GetParam());
    for (int i = 1; i <= 8000; ++i) splitter.bind(index, key(added + i), p);
  });
  EXPECT_NO_THROW(txn.commit());
}

TEST_P(BusyEnd, AnInsertTakesOneSmallExchangeAndItsCommit) {
  for (int round = 0; round < 3; ++round) {
    add(b, 400);
    Transaction txn = a.db.begin();
    const Cost cost = cost_of(a.db, [&] {
      txn.bind(index, key(added++), p);
      txn.commit();
    });
    EXPECT_EQ(cost.round_trips, 2);
    EXPECT_LT(cost.bytes, 600);
  }
}

TEST_P(BusyEnd, AShortScanTakesOneSmallExchange) {
  add(b, 400);
  add(b, 40);
  const Cost cost = cost_of_newest(20);
  EXPECT_EQ(cost.round_trips, 1);
  EXPECT_LT(cost.bytes, 2500);
}

TEST_P(BusyEnd, ALongScanGoesOnFromItsExcerpt) { cost_of_newest(added); }

TEST_P(BusyEnd, AnExcerptIsOfTheViewsState) {
  a.db.view([&](View& view) {
    const int before = added;
    get(view, p);
    add(b, 400);
    expect_newest(view, before, 50);
  });
}

TEST_P(BusyEnd, AKeyIsLockedInTheLeafThatTheServerFound) {
  Transaction txn = a.db.begin();
  EXPECT_THROW(txn.bind(index, key(added - 1), q), AlreadyExists);
  txn.bind(index, key(added + 450), q);
  add(b, 400);
  add(b, 100);
  EXPECT_THROW(txn.commit(), Conflict);
}

TEST_P(BusyEnd, ADroppedIndexIsNotFound) {
  Transaction txn = a.db.begin();
  txn.drop_index("log");
  txn.release();
  EXPECT_THROW(txn.bind(index, key(added), p), NotFound);
  txn.commit();
  EXPECT_THROW(add(a, 1), NotFound);
  EXPECT_THROW(cost_of_newest(1), NotFound);
}

TEST_P(BusyEnd, DescentsThatMakeNoSenseDoNoHarm) {
  RawClient raw(world, "raw");
  const protocol::Reply reply =
      raw.ask(protocol::Fetch{.key = 1, .descent = {{page_of(p), "", 1}}}, {.anchored = {1}});
  EXPECT_FALSE(std::get<protocol::Pages>(reply).excerpt);
  raw.ask(protocol::Fetch{.key = 1, .descent = {{page_of(p), ""}}});
  EXPECT_TRUE(raw.closed());
  cost_of_newest(20);
}

class FullLeaf : public TrafficStage {
 protected:
  static std::string key(int number) { return fmt::format("{:06}{:1000}", number, ""); }
  void bind_run(Transaction& txn, int first, int count) const {
    for (int i = 0; i < count; ++i) txn.bind(index, key(first + i), p);
  }
  void apply_settings() {
    restart_server();
    pass(2s);
    for (Actor* actor : {&a, &b, &c, &cold}) actor->exchange();
  }
  std::ptrdiff_t count_keys() {
    return a.db.view([&](View& view) { return std::ranges::distance(view.scan(index)); });
  }
  std::uint64_t bytes_of_first_leaf() {
    return cost_of_view(cold.db, [&](View& view) { std::ignore = view.scan(index); }).bytes;
  }

  // A commit holds the leaf's header and awaits `reader`, while a split awaits that commit.
  void while_a_split_waits(const std::function<void(Transaction& reader)>& script) {
    Transaction reader = c.db.begin();
    get(reader, q);
    c.exchange();
    Transaction writer = a.db.begin();
    set(writer, q, "1");
    bind_run(writer, 100, 1);
    auto writing = a.start_commit(writer);
    pass(moment);
    auto splitting = b.start([&] { b.db.update([&](Transaction& txn) { bind_run(txn, 0, 40); }); });
    ASSERT_FALSE(splitting.done_within(100ms));
    script(reader);
    reader.commit();
    writing.get();
    splitting.get();
    EXPECT_LT(bytes_of_first_leaf(), 2 * limits::page);
  }

  const IndexId index = a.db.update([](Transaction& txn) { return txn.create_index("keys"); });
};

TEST_F(FullLeaf, ItsSplitLetsPastAnInserterWhomItIndirectlyAwaits) {
  server.options.core.longest_bar = 500ms;
  apply_settings();
  while_a_split_waits([&](Transaction& reader) { bind_run(reader, 200, 1); });
  EXPECT_EQ(counter("deadlocks"), 0);
}

TEST_F(FullLeaf, ThoseWhoAddOneKeyDefeatNobodyWhileItCannotBeSplit) {
  server.options.core.first_patience = 30ms;
  server.options.core.session_lease = 10min;
  apply_settings();
  Transaction silent = c.db.begin();
  bind_run(silent, 1000, 1);
  c.exchange();
  c.hold(to_server);
  for (int i = 0; i < 300; ++i) b.db.update([&](Transaction& txn) { bind_run(txn, i, 1); });
  c.rejoin();
  EXPECT_EQ(counter("overrulings"), 0);
  EXPECT_NO_THROW(silent.commit());
}

TEST_F(FullLeaf, ThoseWhomOthersLeaveNoRoomMayRunAgain) {
  constexpr int crowd = 20;
  constexpr int batch = 230;
  std::deque<Transaction> updates;
  for (int i = 0; i < crowd; ++i) bind_run(updates.emplace_back(b.db.begin()), i * batch, batch);
  b.hold(to_server);
  std::deque<Pending<CommitNumber>> commits;
  for (Transaction& txn : updates) commits.push_back(b.start_commit(txn));
  b.rejoin();

  std::vector<int> refused;
  for (int i = 0; i < crowd; ++i) ASSERT_TRUE(commits[i].done_within(1min));
  for (int i = 0; i < crowd; ++i) {
    if (commits[i].conflicts()) refused.push_back(i);
  }
  EXPECT_FALSE(refused.empty());
  for (const int i : refused) {
    b.db.update([&](Transaction& txn) { bind_run(txn, i * batch, batch); });
  }
  EXPECT_EQ(count_keys(), crowd * batch);
}

// Upkeep gives way to the silent one, so an inserter has to split the leaf.
TEST_F(FullLeaf, ACrowdWaitsWhileOneOfThemSplitsIt) {
  constexpr int crowd = 60;
  constexpr int batch = 7;
  constexpr int batches = 360;
  server.options.core.first_patience = 30ms;
  server.options.core.session_lease = 10min;
  apply_settings();
  Transaction silent = c.db.begin();
  bind_run(silent, batches * batch, 1);
  c.exchange();
  c.hold(to_server);

  int begun = 0;
  int runs = 0;
  const auto insert = [&](Database& db) {
    while (begun < batches) {
      db.update([&, first = batch * begun++](Transaction& txn) {
        ++runs;
        bind_run(txn, first, batch);
      });
    }
  };
  std::deque<Actor> actors;
  std::deque<Pending<void>> inserters;
  for (int i = 0; i < crowd; ++i) {
    Actor& actor = actors.emplace_back(world, fmt::format("inserter{}", i));
    actor.hold(to_server);
    inserters.push_back(actor.start([&, db = &actor.db] { insert(*db); }));
  }
  for (Actor& actor : actors) actor.rejoin();
  const Duration began = now();
  for (auto& inserter : inserters) EXPECT_FALSE(inserter.conflicts());
  EXPECT_LT(now() - began, 5s);  // Only the first tries for half a second.
  c.rejoin();
  EXPECT_EQ(runs, batches);
  EXPECT_EQ(count_keys(), batches * batch);
  EXPECT_LT(bytes_of_first_leaf(), 3 * limits::page);
}

}  // namespace
}  // namespace strake::sim
