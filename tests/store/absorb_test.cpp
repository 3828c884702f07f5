// Redo that goes into cached pages, and what those then know of their objects.
#include <gtest/gtest.h>

#include "store/pages/reclaimer.hpp"
#include "store/rig.hpp"

namespace strake::test {
namespace {

class StoreAbsorbing : public testing::Test {
 protected:
  static StoreOptions options() {
    StoreOptions options = StoreOptions::tiny();
    options.memory_bytes = 16 << 20;
    options.old_version_bytes = 1 << 30;
    options.min_tail_bytes = options.max_tail_bytes = 16 << 20;
    return options;
  }

  CommitNumber put(PageId page, Serial serial, std::size_t size = 100) {
    rig.commit(Rig::put(object_id(page, serial), std::string(size, 'a' + rig.draw(26))));
    return rig.acknowledged();
  }
  void absorb() const {
    while (rig.store->absorb()) {
    }
  }
  [[nodiscard]] std::optional<ObjectSet> changed(CommitNumber since) const {
    return rig.store->changed_since(1, since, rig.store->newest());
  }
  static ObjectSet serials(std::initializer_list<Serial> list) {
    ObjectSet set;
    for (const Serial serial : list) set.add(serial);
    return set;
  }
  void SetUp() override { rig.settle(); }

  Rig rig{1, options()};
};

TEST_F(StoreAbsorbing, EveryLiveStateFindsItsVersionBuilt) {
  std::vector<Snapshot> states;
  for (Serial serial = 0; serial < 20; ++serial) {
    put(1, serial);
    if (serial % 3 == 1) states.push_back(rig.store->newest());
  }
  absorb();
  for (const Snapshot& state : states) {
    const Page first = rig.store->try_read(1, state, true).value();
    EXPECT_TRUE(first.same_as(rig.store->try_read(1, state, true).value()));
    rig.verify(state);
  }
}

TEST_F(StoreAbsorbing, RedoWaitsForBriefViewsToEndUnlessItPilesUp) {
  rig.options.absorbing_delay = std::chrono::seconds(1);
  rig.options.quiet_time = std::chrono::hours(1);
  rig.restart();
  rig.settle();
  const auto absorbs = [&] {
    absorb();
    const auto read = [&] { return rig.store->try_read(1, rig.store->newest(), true).value(); };
    return read().same_as(read());
  };
  put(1, 0);
  EXPECT_FALSE(absorbs());
  rig.disk.pass_time(rig.options.absorbing_delay);
  EXPECT_TRUE(absorbs());

  for (Serial serial = 1; serial <= 16; ++serial) {
    put(1, serial);
    EXPECT_EQ(absorbs(), serial == 16) << "on one page";
  }

  put(1, 0);
  for (PageId page = 2; page < 100; ++page) put(page, 0, 7000);
  EXPECT_TRUE(absorbs()) << "in memory";
  rig.verify(rig.store->newest());
}

TEST_F(StoreAbsorbing, ChangesAreExactHoweverOldTheCopy) {
  put(1, 0);
  const CommitNumber first = put(1, 4);
  const CommitNumber second = put(1, 2);
  const Snapshot then = rig.store->newest();
  put(1, 9);
  rig.commit(Rig::erase(object_id(1, 0)));
  const auto expect_exact = [&] {
    EXPECT_EQ(changed(first), serials({0, 2, 9}));
    EXPECT_EQ(changed(second), serials({0, 9}));
    EXPECT_EQ(changed(rig.acknowledged()), ObjectSet());
    EXPECT_EQ(rig.store->changed_since(1, first, then), serials({2}));
  };
  expect_exact();
  absorb();
  expect_exact();
  rig.idle();
  expect_exact();
}

TEST_F(StoreAbsorbing, ChangesBeforeAnImageFromTheDiskAreUnknown) {
  const CommitNumber first = put(1, 0);
  const CommitNumber stored = put(1, 1, 50'000);  // Enough for a checkpoint.
  put(2, 0, 50'000);
  rig.idle();
  put(1, 2);
  rig.restart();
  EXPECT_EQ(changed(first), std::nullopt);
  EXPECT_EQ(changed(stored), serials({2}));
}

TEST_F(StoreAbsorbing, StampsOfErasedObjectsDoNotPileUp) {
  const CommitNumber first = put(1, 0);
  for (Serial serial = 2; serial < 1000; serial += 2) {
    put(1, serial);
    rig.commit(Rig::erase(object_id(1, serial)));
    absorb();
  }
  const ObjectSet all_changes = changed(first).value();
  EXPECT_LT(all_changes.ranges().size(), 20);
  EXPECT_FALSE(all_changes.contains(0));
  for (Serial serial = 2; serial < 1000; serial += 2) EXPECT_TRUE(all_changes.contains(serial));
}

TEST_F(StoreAbsorbing, ALongTailTakesNoMemoryFromPagesAndSavesWrites) {
  constexpr PageId pages = 1100;  // Over half of memory, as the tail will be.
  const auto edit = [&](int times) {
    for (int i = 0; i < times; ++i) {
      put(rig.draw(100), 1, 3000);
      rig.store->maintain();
    }
  };
  for (PageId page = 0; page < pages; ++page) {
    put(page, 0, page < 100 ? 4000 : 7500);
    rig.store->maintain();
  }
  rig.idle();
  const StoreStatus before = rig.store->status();
  edit(10'000);
  const StoreStatus after = rig.store->status();
  EXPECT_GT(after.backlog_bytes, rig.options.memory_bytes / 4);
  EXPECT_LT(after.page_bytes_written - before.page_bytes_written,
            (after.log_bytes_written - before.log_bytes_written) / 5);
  for (PageId page = 0; page < pages; ++page) {
    ASSERT_TRUE(rig.store->try_read(page, rig.store->newest(), true)) << page;
  }
}

TEST_F(StoreAbsorbing, ATailTooLongForMemoryIsReadBackFromTheLog) {
  for (PageId page = 0; page < 300; ++page) put(page % 100, page / 100, 2000);
  rig.options.memory_bytes = 256 << 10;
  rig.store = std::make_unique<Store>(rig.disk, rig.options, 1);
  EXPECT_FALSE(rig.store->try_read(99, rig.store->newest(), true));
  rig.verify(rig.store->newest());
  rig.churn(20);
  rig.restart();
}

TEST(StoreThrottling, WhileTheCleanerStallsCommitsSlowDownBeforeTheyStop) {
  StoreOptions options = StoreOptions::tiny();
  options.memory_bytes = 16 << 20;
  options.max_tail_bytes = 4 << 20;
  Rig rig(1, options);
  const auto admitted_in_a_second = [&] {
    rig.disk.pass_time(std::chrono::seconds(1));
    for (int count = 0;; ++count) {
      rig.store->absorb();
      if (rig.try_append(Rig::put(object_id(1, 0), "small")) != Admission::granted) return count;
      rig.flush_all();
    }
  };
  int before = admitted_in_a_second();
  for (int second = 0; second < 5; ++second) {
    const int now = admitted_in_a_second();
    EXPECT_GT(now, 0);
    EXPECT_LT(now, std::exchange(before, now));
  }
}

TEST(Reclaimer, FreesNothingThatAReaderMayHold) {
  struct Counted final : storage::Reclaimer::Object {
    explicit Counted(std::shared_ptr<int> held) : count(std::move(held)) {}
    std::shared_ptr<int> count;
  };
  storage::Reclaimer reclaimer;
  const auto count = std::make_shared<int>();
  {
    const storage::Reclaimer::Reading reading(reclaimer);
    reclaimer.retire(std::make_unique<Counted>(count));
    reclaimer.collect();
    EXPECT_EQ(count.use_count(), 2);
  }
  reclaimer.collect();
  EXPECT_EQ(count.use_count(), 1);
}

}  // namespace
}  // namespace strake::test
