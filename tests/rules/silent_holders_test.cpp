// A client falls silent while it retains a page, as a laptop does when its lid is closed.
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

// Client b's update reads q, and writes r and the silent client's p.
class SilentHolder : public Stage {
 protected:
  SilentHolder() : Stage({.store = {}}) {
    a.retain({p});
    a.isolate();
  }
  void TearDown() override { a.rejoin(); }

  Pending<void> start_stuck_update() {
    return b.start([this] {
      b.db.update([&](Transaction& txn) {
        ++runs;
        const std::string seen = get(txn, q) + get(txn, r);
        set(txn, r, seen);
        set(txn, p, seen);
      });
    });
  }

  const Duration grace = settings.first_patience + 3 * moment;
  Actor d{world, "d"};
  int runs = 0;
};

TEST_F(SilentHolder, DelaysAWriterOfWhatTheStuckCommitReadOnlyByAGrace) {
  auto stuck = start_stuck_update();
  EXPECT_LT(timed([&] { c.write({q}, "1"); }), grace);
  EXPECT_FALSE(stuck.done());
  stuck.get();
  EXPECT_EQ(truth(p), "10");
}

TEST_F(SilentHolder, DelaysAWriterOfWhatTheStuckCommitWritesElsewhereOnlyByAGrace) {
  auto stuck = start_stuck_update();
  EXPECT_LT(timed([&] { c.write({r}, "1"); }), grace);
  stuck.get();
  EXPECT_EQ(truth(p), "01");
}

TEST_F(SilentHolder, CostsTheStuckUpdateOneRerunAndLaterWritersNothing) {
  auto stuck = start_stuck_update();
  c.write({q}, "1");
  for (int i = 0; i < 8; ++i) {
    pass(settings.first_patience);
    EXPECT_LT(timed([&] { c.write({q, r}, "2"); }), moment);
  }
  EXPECT_TRUE(stuck.done_within(lease));
  EXPECT_EQ(runs, 2);
  EXPECT_EQ(truth(p), "22");
}

TEST_F(SilentHolder, CostsACommitByHandOneConflict) {
  const auto copy_q = [this] {
    Transaction txn = b.db.begin();
    set(txn, p, get(txn, q));
    return txn;
  };
  Transaction first = copy_q();
  const TransactionId id = first.id();
  auto stuck = b.start_commit(first);
  c.write({q}, "1");
  EXPECT_TRUE(stuck.conflicts());
  EXPECT_EQ(b.db.outcome(id).outcome, Outcome::aborted);
  EXPECT_LT(timed([&] { copy_q().commit(); }), moment);
  EXPECT_EQ(truth(p), "1");
}

TEST_F(SilentHolder, CostsNoRerunIfNobodyElseNeedsItsLocks) {
  auto stuck = start_stuck_update();
  EXPECT_EQ(c.db.update([&](Transaction& txn) { return get(txn, r); }), "0");
  auto same_page = c.start_write(p, "1");
  stuck.get();
  same_page.get();
  EXPECT_EQ(runs, 1);
  EXPECT_EQ(counter("overrulings"), 0U);
}

TEST_F(SilentHolder, DelaysNobodyThroughACommitThatQueuesBehindTheStuckOne) {
  auto stuck = start_stuck_update();
  const ObjectId other = objects.many.front();
  auto second =
      c.start([&] { c.db.update([&](Transaction& txn) { set(txn, p, get(txn, other)); }); });
  EXPECT_LT(timed([&] { d.write({other}, "1"); }), grace);
  stuck.get();
  second.get();
  EXPECT_EQ(truth(p), "1");
}

class DistantHolder : public Stage {};

TEST_F(DistantHolder, IsNotTakenForASilentOne) {
  Workstation& station = world.add_workstation("far");
  station.route.least_delay = station.route.most_delay = settings.first_patience;
  Database far = world.connect(station, {.cache_bytes = limits::mib, .timeout = 60s});
  for (int i = 0; i < 4; ++i) far.view([&](View& view) { return get(view, p); });
  Transaction txn = b.db.begin();
  set(txn, p, get(txn, q));
  auto commit = b.start_commit(txn);
  auto writer = c.start_write(q, "1");
  EXPECT_FALSE(commit.done_within(settings.first_patience));
  EXPECT_FALSE(commit.conflicts());
  writer.get();
}

}  // namespace
}  // namespace strake::sim
