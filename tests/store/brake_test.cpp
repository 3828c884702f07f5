#include "store/commit/write_throttle.hpp"

#include <gtest/gtest.h>

#include "rig.hpp"

namespace strake::test {
namespace {

using namespace std::chrono_literals;

// Commits of 22 KB are offered 4,000 times a second, as at peak.
class Braking : public testing::Test {
 protected:
  static constexpr std::uint64_t limit = std::uint64_t{3} << 30;
  static constexpr std::uint64_t commit_bytes = 22'000;

  // Returns how many were admitted.
  int run_a_second(std::uint64_t folded_per_second) {
    int admitted = 0;
    for (const Time end = now + 1s; now < end; now += 1ms) {
      backlog -= std::min(backlog, folded_per_second / 1000);
      for (int i = 0; i < 4 && write_throttle.allows(backlog, limit, now); ++i, ++admitted) {
        write_throttle.charge(commit_bytes);
        backlog += commit_bytes;
      }
    }
    return admitted;
  }

  storage::WriteThrottle write_throttle{StoreOptions().braking_time};
  std::uint64_t backlog = limit / 100 * 55;
  Time now{1h};
};

TEST_F(Braking, SparesTenSecondsOfAStoppedCleanerAndThenSlowsCommitsBitByBit) {
  for (int second = 0; second < 10; ++second) EXPECT_EQ(run_a_second(0), 4000);
  int before = 4000;
  for (int second = 0; second < 20; ++second) {
    const int admitted = run_a_second(0);
    EXPECT_LE(admitted, before);
    EXPECT_GT(admitted, std::exchange(before, admitted) / 2);
  }
  EXPECT_LT(backlog, limit);
}

TEST_F(Braking, SettlesAtTheCleanersSpeedWithRoomInHand) {
  for (int second = 0; second < 100; ++second) run_a_second(2000 * commit_bytes);
  EXPECT_NEAR(run_a_second(2000 * commit_bytes), 2000, 10);
  EXPECT_GT(run_a_second(0), 1000);
}

// Edits are scattered so widely that the cleaner must write a page for each.
class StoreSlack : public testing::Test {
 protected:
  static constexpr PageId pages = 2000;

  static StoreOptions options() {
    StoreOptions options = StoreOptions::tiny();
    options.memory_bytes = 64 << 20;
    options.max_tail_bytes = 1 << 20;
    options.braking_time = StoreOptions().braking_time;
    return options;
  }
  StoreSlack() {
    for (PageId page = 0; page < pages; ++page) {
      rig.commit(Rig::put(object_id(page, 0), std::string(4000, 'x')));
    }
    for (int i = 0; i < 2000; ++i) {
      rig.commit(edit());
      rig.settle();
    }
  }
  Rig::Transaction edit() { return Rig::put(object_id(rig.draw(pages), 1), std::string(500, 'x')); }
  [[nodiscard]] double fullness() const {
    const StoreStatus status = rig.store->status();
    return static_cast<double>(status.backlog_bytes) / status.backlog_limit;
  }

  Rig rig{1, options()};
};

TEST_F(StoreSlack, CommitsReachTheLimitGraduallyWithNoUseOfThePagesDisk) {
  EXPECT_LT(fullness(), 2.0 / 3);
  rig.disk.before = [](const SimDisk::Operation& operation) {
    const bool examines = operation.kind == SimDisk::Operation::Kind::examine;
    EXPECT_TRUE(examines || !operation.name.starts_with("pages/"));
    return false;
  };
  const auto commits_freely = [&] {
    while (rig.store->make_room()) {
    }
    const bool granted = rig.try_append(edit()) == Admission::granted;
    rig.flush_all();
    return granted;
  };
  while (commits_freely()) {
  }
  EXPECT_NEAR(fullness(), 0.75, 0.01);
  for (int i = 0; i < 1000; ++i) {
    rig.disk.set_now(rig.disk.now() + 20ms);
    commits_freely();
  }
  EXPECT_NEAR(fullness(), 1, 0.01);
  rig.disk.before = nullptr;
}

}  // namespace
}  // namespace strake::test
