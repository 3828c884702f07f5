// The driver's second thread is played from within the disk operations of the first.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "store/commit/log_driver.hpp"
#include "store/commit/log_tail.hpp"
#include "store/recovery/ownership.hpp"
#include "store/rig.hpp"

namespace strake::test {
namespace {

using namespace std::chrono_literals;
using Operation = SimDisk::Operation;

StoreOptions roomy() {
  StoreOptions options = StoreOptions::tiny();
  options.min_tail_bytes = options.max_tail_bytes = options.memory_bytes = 8 << 20;
  options.segment_bytes = 1 << 20;
  return options;
}

struct DrivenLog : LogDriver::Host {
  explicit DrivenLog(std::uint64_t seed = 1) : rig(seed, roomy()) {}

  Time now() override { return time; }
  void wake() override { ++wakings; }
  void await_followers(CommitNumber durable) override { on_await(durable); }
  void publish(Forced forced) override { published = forced.state.commit(); }

  void append() {
    ASSERT_EQ(rig.try_append(Rig::put(object_id(1, ++appended % 4), std::string(9000, 'x'))),
              Admission::granted);
    driver.on_work();
  }
  void run() {
    for (Time due = time; due <= time;) {
      due = driver.step();
    }
  }

  Rig rig;
  LogDriver driver{*rig.store, *this};
  Time time{1h};
  std::function<void(CommitNumber)> on_await = [](CommitNumber /*durable*/) {};
  int wakings = 0;
  std::uint32_t appended = 0;
  CommitNumber published = 0;
};

bool is_log_write(const Operation& operation) { return operation.kind == Operation::Kind::write; }
bool is_mark(const Operation& operation) { return operation.kind == Operation::Kind::force_folder; }

// Makes the disk slow enough for forces to overlap marks.
void take_time(DrivenLog& log, const Operation& operation) {
  if (is_log_write(operation) || operation.kind == Operation::Kind::rename) log.time += 1ms;
}

TEST(LogDriver, ForcesTheNextGroupDuringAMarkAndPublishesEachAfterItsOwn) {
  DrivenLog log;
  std::vector<std::string> seen;
  log.rig.disk.before = [&](const Operation& operation) {
    take_time(log, operation);
    if (is_log_write(operation)) seen.push_back(fmt::format("force, {} out", log.published));
    if (!is_mark(operation)) return false;
    seen.push_back(fmt::format("mark, {} out", log.published));
    if (log.appended == 1) {
      log.append();
      log.run();
      log.append();  // One group ahead is enough.
      log.run();
      seen.push_back(fmt::format("end of mark, {} out", log.published));
    }
    return false;
  };
  log.append();
  log.run();
  EXPECT_THAT(seen, testing::ElementsAre("force, 0 out", "mark, 0 out", "force, 0 out",
                                         "end of mark, 0 out", "mark, 1 out", "force, 2 out",
                                         "mark, 2 out"));
  EXPECT_EQ(log.published, 3);
}

TEST(LogDriver, KeepsOneForceInFlightAndWakesNobodyMeanwhile) {
  DrivenLog log;
  int forces = 0;
  log.rig.disk.before = [&](const Operation& operation) {
    if (!is_log_write(operation) || ++forces > 1) return false;
    const int wakings = log.wakings;
    log.append();
    EXPECT_EQ(log.driver.step(), never);
    EXPECT_EQ(forces, 1);
    EXPECT_EQ(log.wakings, wakings);
    return false;
  };
  log.append();
  log.run();
  EXPECT_EQ(log.published, 2);
}

TEST(LogDriver, TimesAForceToEndWithASlowerMark) {
  DrivenLog log;
  bool probes = false;
  const auto slow_marks = [&](const Operation& operation) {
    if (is_log_write(operation)) log.time += 1500us;
    if (!is_mark(operation)) return false;
    if (std::exchange(probes, false)) {
      log.append();
      const Duration delay = log.driver.step() - log.time;
      EXPECT_GT(delay, 3ms);
      EXPECT_LE(delay, 3500us);
    }
    log.time += 5ms;
    return false;
  };
  for (int group = 0; group <= 300; ++group) {
    log.rig.disk.before = nullptr;
    log.rig.settle();
    log.rig.disk.before = slow_marks;
    probes = group == 300;
    log.append();
    log.run();
  }
  EXPECT_EQ(log.published, 302);
}

TEST(LogDriver, OnAQuickDiskTheNextGroupWaitsForTheMark) {
  DrivenLog log;
  log.append();
  log.run();
  log.rig.disk.before = [&](const Operation& operation) {
    if (is_mark(operation) && log.appended == 2) {
      const int wakings = log.wakings;
      log.append();
      EXPECT_EQ(log.wakings, wakings);
      EXPECT_EQ(log.driver.step(), never);
    }
    return false;
  };
  log.append();
  log.run();
  EXPECT_EQ(log.published, 3);
}

// Cuts the power at each operation of some overlapping groups.
TEST(LogDriver, HasOtherWorkGiveWayFromAStallUntilTheLogIsCalmOrStandsStill) {
  DrivenLog log;
  const auto commit_in = [&](Duration took) {
    log.rig.disk.before = [&log, took](const Operation& operation) {
      if (is_mark(operation)) log.time += took;
      return false;
    };
    log.append();
    log.run();
    log.rig.disk.before = nullptr;
    log.rig.store->maintain();
    return log.rig.store->gives_way();
  };
  EXPECT_FALSE(commit_in(300us));
  EXPECT_FALSE(commit_in(9ms)) << "after one hiccup";
  EXPECT_TRUE(commit_in(9ms));
  EXPECT_TRUE(commit_in(300us));
  log.time += 1s;
  EXPECT_FALSE(commit_in(300us));

  EXPECT_TRUE(commit_in(50ms));
  log.rig.disk.set_now(log.rig.disk.now() + 1s);  // The driver may be waiting for an archive.
  log.rig.store->maintain();
  EXPECT_FALSE(log.rig.store->gives_way());
}

TEST(LogDriver, NoPowerCutLosesOrHidesTheLossOfWhatWasPublished) {
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    DrivenLog log(seed);
    int cuts = 0;
    const auto cut_a_clone = [&] {
      ++cuts;
      const auto disk = log.rig.disk.clone();
      disk->crash();
      const auto emptied = disk->clone();
      const Store store(*disk, log.rig.options, 999);
      EXPECT_GE(store.newest().commit(), log.published) << seed;
      if (log.published == 0) return;

      // Each group takes four blocks, after the two of the epoch's.
      const std::span segment(emptied->contents("log/segment-0000000000000000"));
      std::ranges::fill(segment.subspan((2 + 4 * (log.published - 1)) * block_size), std::byte{});
      EXPECT_THROW(Store(*emptied, log.rig.options, 999), Corrupt) << seed;
    };
    log.rig.disk.before = [&](const Operation& operation) {
      take_time(log, operation);
      cut_a_clone();
      const bool marks = is_mark(operation) || operation.kind == Operation::Kind::rename;
      if (marks && log.appended < 4 && log.appended == log.published + 1 &&
          (is_mark(operation) || log.rig.draw(2) == 0)) {
        log.append();
        log.run();
        cut_a_clone();
      }
      return false;
    };
    log.append();
    log.run();
    cut_a_clone();
    EXPECT_EQ(log.published, 4);
    EXPECT_EQ(cuts, 4 * 4 + 3 + 1);
  }
}

TEST(LogDriver, AwaitsTheFollowersBeforeACommitCanBecomeVisible) {
  DrivenLog log;
  CommitNumber awaited = 0;
  log.on_await = [&](CommitNumber durable) {
    awaited = durable;
    if (durable == 1) {  // A later group becomes durable meanwhile.
      log.append();
      log.run();
    }
    EXPECT_EQ(log.rig.store->newest().commit(), durable - 1);
    EXPECT_EQ(log.published, durable - 1);
  };
  log.append();
  log.run();
  EXPECT_EQ(awaited, 2);
  EXPECT_EQ(log.published, 2);
}

TEST(LogDriver, BeginsEachGroupTogetherWithASingleServersArchive) {
  struct : storage::LogTail::Listener {
    void on_news() override { ++groups; }
    void on_force_ended() override {}
    CommitNumber groups = 0;
  } archive;
  DrivenLog log;
  log.rig.store->tail().feed(&archive);
  log.on_await = [&](CommitNumber durable) {
    if (durable == 1) {
      log.append();
      log.run();
    }
    EXPECT_EQ(archive.groups, durable);
  };
  log.append();
  log.run();
  EXPECT_EQ(log.published, 2);
}

}  // namespace
}  // namespace strake::test
