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

}  // namespace
}  // namespace strake::sim
