// What snapshots keep, and when they expire.
#include <gmock/gmock.h>

#include "store/rewriting.hpp"

namespace strake::test {
namespace {

TEST(StoreSnapshots, H16IdleReaderKeepsOneVersionOfEachPageAndNoLog) {
  Rig rig(1, roomy());
  for (PageId page = 0; page < 100; ++page) rewrite(rig, page);
  {
    const Snapshot idle = rig.store->newest();
    for (int i = 0; i < 2000; ++i) rewrite(rig, rig.draw(100));
    rig.settle();
    EXPECT_LT(rig.store->status().old_version_bytes, 100 * 7000);
    EXPECT_LT(rig.store->status().log_bytes, 2 * rig.options.max_tail_bytes);
    rig.verify(idle);
  }
  rig.settle();
  EXPECT_EQ(rig.store->status().old_version_bytes, 0);
}

TEST(StoreSnapshots, OldVersionsGoInFewStepsSinceEachMayWaitForTheDisk) {
  StoreOptions options = roomy();
  options.memory_bytes = 64 << 20;
  Rig rig(1, options);
  const auto write_all = [&] {
    for (PageId page = 0; page < 5000; ++page) rig.commit(Rig::put(object_id(page, 0), "small"));
    rig.idle();
  };
  write_all();
  std::optional held = rig.store->newest();
  write_all();
  ASSERT_GT(rig.store->status().old_version_bytes, 0);
  held.reset();
  rig.store->maintain();
  EXPECT_EQ(rig.store->status().old_version_bytes, 0);
}

TEST(StoreSnapshots, ManyOldVersionsGoInSeveralStepsSoThatFoldingHasItsTurns) {
  StoreOptions options = roomy();
  options.memory_bytes = options.old_version_bytes = 256 << 20;
  Rig rig(1, options);
  const auto write_all = [&] {
    for (PageId page = 0; page < 20'000;) {
      RedoBuilder redo;
      for (int i = 0; i < 100; ++i)
        redo.put(object_id(page++, 0), Kind::plain, std::as_bytes(std::span("small")));
      rig.commit({{redo.finish()}});
    }
    rig.idle();
  };
  const auto step = [&] {
    rig.store->maintain();
    return rig.store->status().old_version_bytes;
  };
  write_all();
  std::optional held = rig.store->newest();
  write_all();
  const std::uint64_t kept = step();
  held.reset();
  EXPECT_GT(step(), kept / 2);
  step();
  EXPECT_EQ(step(), 0);
}

TEST(StoreSnapshots, H16PastTheLimitTheOldestExpires) {
  Rig rig(1);
  for (PageId page = 0; page < 60; ++page) rewrite(rig, page);
  const Snapshot oldest = rig.store->newest();
  for (PageId page = 0; page < 35; ++page) rewrite(rig, page);
  const Snapshot younger = rig.store->newest();
  for (PageId page = 0; page < 30; ++page) rewrite(rig, page);
  rig.settle();

  EXPECT_TRUE(oldest.expired());
  EXPECT_THROW(std::ignore = rig.store->read(0, oldest, false), SnapshotExpired);
  EXPECT_LE(rig.store->status().old_version_bytes, rig.options.old_version_bytes);
  rig.verify(younger);
}

TEST(StoreSnapshots, U3TheAccountThatKeepsMostLosesItsViewsFirst) {
  Rig rig(1);
  const auto rewrite_all = [&] {
    for (PageId page = 0; page < 4; ++page) rewrite(rig, page);
    rig.idle();
  };
  rewrite_all();
  const Snapshot modest = rig.store->newest();
  // The greedy account views that state too.
  std::vector<ViewHolder> holders{{modest.commit(), 1}, {modest.commit(), 2}};
  std::vector<Snapshot> greedy;
  for (int i = 0; i < 30; ++i) {
    rewrite_all();
    holders.push_back({greedy.emplace_back(rig.store->newest()).commit(), 2});
    if (rig.store->expiry_is_near()) rig.store->note_holders(holders);
  }
  EXPECT_TRUE(greedy.front().expired());
  EXPECT_FALSE(greedy.back().expired());
  ASSERT_FALSE(modest.expired());
  rig.verify(modest);
}

TEST(StoreSnapshots, H16OldVersionsGiveWayOnAFullDisk) {
  StoreOptions options = StoreOptions::tiny();
  options.old_version_bytes = 4 << 20;
  Rig rig(1, options);
  rig.disk.set_capacity(3 << 20);
  std::vector<Snapshot> held;
  for (int round = 0; round < 10; ++round) {
    for (PageId page = 0; page < 100; ++page) ASSERT_NO_FATAL_FAILURE(rewrite(rig, page));
    held.push_back(rig.store->newest());
  }
  EXPECT_TRUE(held.front().expired());
  rig.verify(held.back());
}

// No old version is allowed, and the owner has yet to take any of a hundred states.
class StoreQueuedStates : public testing::Test {
 protected:
  StoreQueuedStates() {
    rig.owner_lags = true;
    for (int i = 0; i < 100; ++i) {
      rewrite(rig, 1);
      queue.push_back(rig.store->newest());
    }
  }

  static StoreOptions without_old_versions() {
    StoreOptions options = StoreOptions::tiny();
    options.old_version_bytes = 0;
    return options;
  }

  Rig rig{1, without_old_versions()};
  std::vector<Snapshot> queue;
};

TEST_F(StoreQueuedStates, StatesOnTheirWayToTheOwnerNeverExpire) {
  rig.settle();
  for (const Snapshot& state : queue) rig.verify(state);
}

// As when two groups are indexed in one call, and nobody ever holds the state between them.
TEST_F(StoreQueuedStates, W1DroppingALaterStateDoesNotPassAnEarlierOne) {
  queue.erase(queue.begin() + 1);
  rig.idle();
  EXPECT_FALSE(queue.front().expired());
  rig.verify(queue.front());
}

TEST_F(StoreQueuedStates, W1APassedStateExpiresAndItsVersionsAreUnknown) {
  rig.store->pass_to(queue[50]);
  rig.idle();
  EXPECT_EQ(rig.store->version(1, queue[49]), std::nullopt);
  rig.verify(queue[50]);
}

TEST_F(StoreQueuedStates, CommitsDoNotWaitForAStateThatCannotExpire) {
  rig.idle();
  rig.disk.set_capacity(rig.disk.used_bytes());
  rig.settle();
  EXPECT_EQ(rig.commit(Rig::put(object_id(2, 0), std::string(20'000, 'x'))), Admission::disk_full);
}

TEST(StoreSnapshots, MayOutliveTheStore) {
  Rig rig(1);
  const Snapshot state = rig.store->newest();
  rig.store.reset();
  EXPECT_FALSE(state.expired());
}

}  // namespace
}  // namespace strake::test
