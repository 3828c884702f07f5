#include <gtest/gtest.h>

#include "store/commit/log_tail.hpp"
#include "store/log/reassembler.hpp"
#include "store/rig.hpp"
#include "store/shared_disks.hpp"

namespace strake::test {
namespace {

// A copy of the database that knows only what the tail gives it.
struct Follower : storage::LogTail::Listener {
  // Says whether there is more.
  bool follow(Store& store) {
    const storage::LogExcerpt excerpt = store.tail().read();
    if (excerpt.after > through) ++gaps;
    through = std::max(through, excerpt.after);
    for (const auto& entry : excerpt.groups) {
      storage::Group group = entry.group.decoded();
      if (!entry.parts_from) reassembler = {};
      EXPECT_EQ(reassembler.resume(group.begin).address,
                entry.parts_from.value_or(group.begin).address);
      reassembler.read(group, [this](const auto& item) { this->take(item); });
    }
    return excerpt.more;
  }

  void take(const auto& /*other*/) {}
  void take(const storage::Reassembled& commit) {
    if (commit.number <= through) return;
    through = commit.number;
    for (const auto& part : commit.parts) {
      for (const PageRedo& redo : part.redo.pages()) {
        pages[redo.page] = apply_redo(pages[redo.page], {&redo.records, 1});
      }
    }
  }

  void on_news() override { ++wakings; }
  void on_force_ended() override {}

  storage::Reassembler reassembler;
  int wakings = 0;
  CommitNumber through = 0;
  int gaps = 0;
  std::map<PageId, Page> pages;
};

StoreOptions keeping(std::uint64_t bytes) {
  StoreOptions options = StoreOptions::tiny();
  options.kept_log_bytes = bytes;
  return options;
}

TEST(LogTail, GivesEveryCommitWholeAcrossPowerLosses) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    Rig rig(seed, keeping(1 << 30));
    Follower follower;
    for (int round = 0; round < 20; ++round) {
      rig.churn(static_cast<int>(rig.draw(30)));
      if (rig.draw(2) == 0) follower.follow(*rig.store);
      if (rig.draw(3) == 0) rig.restart();
    }
    rig.flush_all();
    while (follower.follow(*rig.store)) {
    }
    EXPECT_EQ(follower.gaps, 0) << seed;
    ASSERT_EQ(follower.through, rig.acknowledged()) << seed;
    for (const auto& [id, page] : follower.pages) {
      const Page stored = rig.store->read(id, rig.store->newest(), false);
      EXPECT_TRUE(std::ranges::equal(page.encoded().bytes(), stored.encoded().bytes())) << seed;
    }
  }
}

TEST(LogTail, KeepsLogPastItsLimitForAFollowerThatIsRequired) {
  for (const bool required : {false, true}) {
    Rig rig(1, keeping(64 << 10));
    Follower follower;
    follower.follow(*rig.store);
    rig.store->tail().require_follower(required);
    rig.churn(1000);
    rig.flush_all();
    while (follower.follow(*rig.store)) {
    }
    EXPECT_EQ(follower.gaps == 0, required);
  }
}

TEST(LogTail, AFullDiskRefusesCommitsRatherThanCostARequiredFollowerItsLog) {
  Rig rig(1, keeping(1 << 30));
  rig.store->tail().require_follower(true);
  rig.disk.set_capacity(2 << 20);
  const auto rewrite = Rig::put(object_id(1, 1), std::string(4000, 'x'));
  for (int refusals = 0, tries = 0; refusals < 20; ++tries) {
    ASSERT_LT(tries, 5000);
    refusals += rig.try_append(rewrite) == Admission::disk_full ? 1 : 0;
    rig.flush_all();
    rig.store->maintain();
    rig.disk.set_now(rig.disk.now() + std::chrono::milliseconds(100));
  }
  Follower follower;
  while (follower.follow(*rig.store)) {
  }
  EXPECT_EQ(follower.gaps, 0);
  EXPECT_EQ(follower.through, rig.acknowledged());
  follower.follow(*rig.store);
  rig.idle();
  EXPECT_EQ(rig.commit(rewrite), Admission::granted);
}

TEST(LogTail, AStartThatMustFoldLetsNoLogGoBeforeItKnowsWhetherThatIsRequired) {
  StoreOptions roomy = keeping(16 << 10);
  roomy.memory_bytes = 64 << 20;
  roomy.min_tail_bytes = roomy.max_tail_bytes = 16 << 20;
  Rig rig(1, roomy);
  rig.store->tail().require_follower(true);
  for (int i = 0; i < 200; ++i) rig.commit(rig.random_transaction());
  rig.options = keeping(16 << 10);
  rig.restart();
  Follower follower;
  while (follower.follow(*rig.store)) {
  }
  EXPECT_EQ(follower.gaps, 0);
  EXPECT_EQ(follower.through, rig.acknowledged());
}

class FedFollower : public testing::Test {
 protected:
  using Kind = SimDisk::Operation::Kind;

  FedFollower() {
    follower.follow(*rig.store);
    rig.store->tail().feed(&follower);
    EXPECT_EQ(rig.append(Rig::put(object_id(1, 0), "x")), Admission::granted);
  }

  Rig rig{1, keeping(1 << 30)};
  Follower follower;
};

TEST_F(FedFollower, GetsACommitBeforeItIsForcedAndCostsTheDiskNothing) {
  std::vector<Kind> operations;
  rig.disk.before = [&](const SimDisk::Operation& operation) {
    operations.push_back(operation.kind);
    if (operation.kind == Kind::write) {
      EXPECT_EQ(follower.wakings, 1);
      follower.follow(*rig.store);
      EXPECT_EQ(follower.through, 1);
    }
    EXPECT_EQ(rig.store->tail().is_confirmed(), operations.size() > 2);
    return false;
  };
  const std::uint64_t before = rig.store->status().log_bytes_written;
  rig.flush_all();
  EXPECT_EQ(operations, (std::vector{Kind::write, Kind::force, Kind::rename, Kind::force_folder}));
  EXPECT_EQ(rig.store->status().log_bytes_written - before, 2 * block_size);
}

TEST_F(FedFollower, IsToldIfTheLogWillNeverHaveWhatItGot) {
  rig.disk.before = [&](const SimDisk::Operation& /*operation*/) {
    follower.follow(*rig.store);
    return true;
  };
  EXPECT_THROW(rig.store->force(), DiskError);
  EXPECT_EQ(follower.through, 1);
  EXPECT_THROW(std::ignore = rig.store->tail().is_confirmed(), DiskError);
}

TEST(LogTail, AFollowerThatTrailsGoesFromTheDiskToMemoryWithNoGap) {
  Rig rig(1, keeping(1 << 30));
  Follower follower;
  rig.store->tail().feed(&follower);
  for (const int commits : {1, 300, 2, 1, 300}) {
    rig.churn(commits);
    rig.flush_all();
    while (follower.follow(*rig.store)) {
    }
    ASSERT_EQ(follower.through, rig.acknowledged());
  }
  EXPECT_EQ(follower.gaps, 0);
}

TEST(LogTail, LeavesAFollowerBehindAtItsLimit) {
  constexpr std::uint64_t limit = 128 << 10;
  Rig rig(1, keeping(limit));
  rig.churn(500);
  ASSERT_GT(rig.store->status().log_bytes_written, 8 * limit);
  EXPECT_LT(rig.store->status().log_bytes, 3 * limit);
  Follower follower;
  follower.follow(*rig.store);
  EXPECT_EQ(follower.gaps, 1);
  EXPECT_EQ(follower.through, rig.acknowledged());
}

// W9. A restart gives the follower again whatever no checkpoint has passed.
TEST(LogTail, WhatAFollowerHadBeforeARestartDoesNotCountAgainstItsLimit) {
  constexpr std::uint64_t limit = 64 << 10;
  StoreOptions options = keeping(limit);
  options.min_tail_bytes = options.max_tail_bytes = 4 * limit;
  options.memory_bytes = 16 << 20;
  Rig rig(1, options);
  const auto rewrite = Rig::put(object_id(1, 1), "x");
  Follower follower;
  while (rig.store->status().log_bytes <= limit) {
    ASSERT_EQ(rig.commit(rewrite), Admission::granted);
    follower.follow(*rig.store);
    follower.follow(*rig.store);
  }
  rig.store->close();
  rig.restart();
  ASSERT_EQ(rig.commit(rewrite), Admission::granted);
  rig.idle();
  follower.follow(*rig.store);
  EXPECT_EQ(follower.gaps, 0);
}

TEST(LogTail, StalledFollowerDoesNotKeepADiskFull) {
  Rig rig(1, keeping(1 << 30));
  rig.disk.set_capacity(2 << 20);
  const auto rewrite = Rig::put(object_id(1, 1), std::string(4000, 'x'));
  auto now = rig.disk.now();
  for (int commits = 0, tries = 0; commits < 2000; ++tries) {
    ASSERT_LT(tries, 20'000);
    commits += rig.try_append(rewrite) == Admission::granted ? 1 : 0;
    rig.flush();
    rig.store->maintain();
    rig.disk.set_now(now += std::chrono::milliseconds(100));
  }
}

TEST(LogTail, BR5AFullDiskOfPagesCostsAStalledFollowerNothing) {
  for (const auto& layout :
       {SharedDisks::pages_apart, SharedDisks::log_apart, SharedDisks::three}) {
    Rig rig(1, keeping(1 << 30));
    SharedDisks disks(rig.disk, layout);
    rig.churn(100);
    rig.idle();
    disks.leave_free("pages", 0);
    PageId page = 5000;
    for (int refusals = 0, tries = 0; refusals < 20; ++tries) {
      ASSERT_LT(tries, 20'000);
      const Admission admission =
          rig.try_append(Rig::put(object_id(page, 0), std::string(7000, 'x')));
      page += admission == Admission::granted ? 1 : 0;
      refusals += admission == Admission::disk_full ? 1 : 0;
      rig.flush_all();
      rig.store->maintain();
      rig.disk.set_now(rig.disk.now() + std::chrono::milliseconds(100));
    }
    Follower follower;
    while (follower.follow(*rig.store)) {
    }
    EXPECT_EQ(follower.gaps, 0);
    EXPECT_EQ(follower.through, rig.acknowledged());
  }
}

TEST(LogTail, BR5AStalledFollowerDoesNotKeepTheLogsOwnDiskFull) {
  for (const auto& layout :
       {SharedDisks::pages_apart, SharedDisks::log_apart, SharedDisks::three}) {
    Rig rig(1, keeping(1 << 30));
    SharedDisks disks(rig.disk, layout);
    disks.leave_free("log", 1 << 20);
    const auto rewrite = Rig::put(object_id(1, 1), std::string(4000, 'x'));
    for (int commits = 0, tries = 0; commits < 500; ++tries) {
      ASSERT_LT(tries, 5000);
      commits += rig.try_append(rewrite) == Admission::granted ? 1 : 0;
      rig.flush();
      rig.store->maintain();
      rig.disk.set_now(rig.disk.now() + std::chrono::milliseconds(100));
    }
  }
}

// Each size either commits, or is refused with the follower's log still kept.
TEST(LogTail, OnlyACommitThatThenFitsCostsAStalledFollowerItsLog) {
  for (const auto& layout : {SharedDisks::one, SharedDisks::log_apart, SharedDisks::three}) {
    int refused = 0;
    int fitted_in_its_place = 0;
    for (PageId pages = 20; pages <= 600; pages += 10) {
      SCOPED_TRACE(pages);
      Rig rig(1, keeping(1 << 30));
      SharedDisks disks(rig.disk, layout);
      for (int i = 0; i < 200; ++i) {
        rig.commit(Rig::put(object_id(1, 1), std::string(4000, 'x')));
        rig.store->maintain();
      }
      disks.leave_free("log", 800 << 10);
      RedoBuilder redo;
      const std::vector<std::byte> bytes(7000);
      for (PageId page = 0; page < pages; ++page) {
        redo.put(object_id(5000 + page, 0), Kind::plain, bytes);
      }
      const std::array parts{redo.finish()};
      const auto step = [&] {
        rig.store->maintain();
        rig.disk.set_now(rig.disk.now() + std::chrono::milliseconds(20));
      };
      step();
      Admission admission = Admission::later;
      for (int tries = 0; (admission = rig.store->admit(parts)) == Admission::later; ++tries) {
        ASSERT_LT(tries, 5000);
        step();
      }
      for (int i = 0; i < 300 && admission != Admission::granted; ++i) step();
      const bool gap = rig.store->tail().read().skipped;
      EXPECT_TRUE(admission == Admission::granted || !gap);
      refused += admission == Admission::disk_full ? 1 : 0;
      fitted_in_its_place += gap ? 1 : 0;
    }
    EXPECT_GT(refused, 0);
    EXPECT_GT(fitted_in_its_place, 0);
  }
}

// E46. Every step of the follower is progress, but it never catches up.
TEST(LogTail, SlowFollowerOnAFullDiskHoldsNoCommitForASecond) {
  using namespace std::chrono_literals;
  Rig rig(1, keeping(1 << 30));
  rig.disk.set_capacity(2 << 20);
  const auto rewrite = Rig::put(object_id(1, 1), std::string(4000, 'x'));
  bool skipped = false;
  Time granted = rig.disk.steady_now();
  for (int step = 1; step <= 4000; ++step) {
    if (rig.try_append(rewrite) == Admission::granted) granted = rig.disk.steady_now();
    ASSERT_LT(rig.disk.steady_now() - granted, 1s);
    rig.flush();
    rig.store->maintain();
    rig.disk.set_now(rig.disk.now() + 10ms);
    rig.disk.step_clock(-10ms);
    if (step % 300 == 0) skipped |= rig.store->tail().read().skipped;
  }
  EXPECT_TRUE(skipped);
}

}  // namespace
}  // namespace strake::test
