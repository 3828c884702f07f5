// The pure parts of maintenance: the plan, the cleaner's account, and the pace of scans.
#include "store/plan.hpp"

#include <gtest/gtest.h>

#include "store/pages/scan_pace.hpp"
#include "store/write_account.hpp"

namespace strake::storage {
namespace {

using namespace std::chrono_literals;
using enum DiskState;

constexpr std::uint64_t mib = 1 << 20;
constexpr Time plan_time = Time() + 1h;

// With the default options, in MiB.
struct PlanCase {
  const char* name;
  std::uint64_t live, tail, dirty;
  DiskState disk;
  Duration behind_for, idle_for;

  std::uint64_t tail_aim, tail_limit;
  double page_bytes_per_log_byte;
  bool hurry, behind;
};

// clang-format off
constexpr std::array plan_cases{
    //                                live  tail dirty  disk     behind idle   aim  limit  rate  hurry  behind
    PlanCase{"just begun",            4000,  448,  400, quick,     0s,  0s,   4480, 5909, 0.00, false, false},
    PlanCase{"halfway",               4000, 2240, 1800, quick,     0s,  0s,   4480, 6272, 0.04, false, false},
    PlanCase{"at the aim",            4000, 4480, 3000, quick,     0s,  0s,   4480, 6272, 0.60, false, false},
    PlanCase{"on a saturated disk",   4000, 4480, 3000, saturated, 0s,  0s,   4480, 6272, 0.30, false, false},
    PlanCase{"after a stall",         4000, 5600, 3000, quick,     0s,  0s,   4480, 6272, 1.46, false, false},
    PlanCase{"at the brink",          4000, 6273, 3000, quick,     0s,  0s,   4480, 6272, 2.31, true,  true},
    PlanCase{"behind for a while",    4000, 6273, 3000, quick,     5s,  0s,   4480, 6838, 2.31, true,  true},
    PlanCase{"behind for long",       4000, 6273, 3000, quick,    60s,  0s,   4480, 7167, 2.31, true,  true},
    PlanCase{"quiet",                 4000,  448,  400, quick,     0s,  2s,   4480, 5909, 0.00, true,  false},
    PlanCase{"a small database",       100,  300,  100, quick,     0s,  0s,    200, 6062, 3.04, true,  false},
    PlanCase{"an empty database",        0,   16,   16, quick,     0s,  0s,     32, 5862, 0.04, false, false},
    PlanCase{"memory at the aim",    90000, 1000, 4187, quick,     0s,  0s,   4480, 2675, 0.60, false, false},
    PlanCase{"memory past the brink",90000, 1000, 6000, quick,     0s,  0s,   4480,  862, 2.53, true,  true},
};
// clang-format on

TEST(StorePlan, ASmallDiskShortensTheTailSoThatSnapshotsFit) {
  const auto aim_with = [](std::uint64_t room) {
    return plan({}, {.live = 4000 * mib, .room_for_log = room * mib}, plan_time).tail_aim / mib;
  };
  EXPECT_EQ(aim_with(100'000), 4480);
  EXPECT_EQ(aim_with(11'000), 2750);
  EXPECT_EQ(aim_with(0), 32);
}

TEST(StorePlan, FollowsTheTable) {
  for (const PlanCase& row : plan_cases) {
    SCOPED_TRACE(row.name);
    const Plan got = plan({},
                          {.live = row.live * mib,
                           .tail = row.tail * mib,
                           .dirty = row.dirty * mib,
                           .other_memory = 500 * mib,
                           .disk = row.disk,
                           .busy_at = plan_time - row.idle_for,
                           .behind_since = plan_time - row.behind_for},
                          plan_time);
    EXPECT_EQ(got.tail_aim / mib, row.tail_aim);
    EXPECT_NEAR(static_cast<double>(got.tail_limit) / mib, row.tail_limit, 1);
    EXPECT_NEAR(got.page_bytes_per_log_byte, row.page_bytes_per_log_byte, 0.01);
    EXPECT_EQ(got.hurry, row.hurry);
    EXPECT_EQ(got.behind, row.behind);
    EXPECT_EQ(got.pages_fit, row.live <= 4000);
    const bool pressed = row.hurry || row.page_bytes_per_log_byte > 1;
    EXPECT_EQ(got.write_bytes, row.disk != quick ? 2 * mib : mib / (pressed ? 4 : 16));
  }
}

TEST(StorePlan, TheCacheHasWhatAllElseLeaves) {
  const auto cache = [](Measurements measured) { return plan({}, measured, {}).cache_bytes; };
  EXPECT_LT(cache({}), StoreOptions{}.memory_bytes);
  EXPECT_EQ(cache({.log_memory = 1, .other_memory = 20, .holes = 300}), cache({}) - 321);
  EXPECT_GT(cache({.log_memory = 9000 * mib, .other_memory = 9000 * mib}), 0);
}

TEST(StorePlan, WithNoTailCommitsNeverWait) {
  EXPECT_GT(plan({}, {.dirty = 90'000 * mib}, {}).tail_limit, 0);
}

constexpr Plan half_a_byte_for_each{.page_bytes_per_log_byte = 0.5, .write_bytes = mib};

TEST(WriteAccounts, NewLogEarnsWritesAndEveryWriteIsCharged) {
  WriteAccount account({}, 100 * mib);
  EXPECT_FALSE(account.settle(half_a_byte_for_each, 101 * mib, 0));
  EXPECT_TRUE(account.settle(half_a_byte_for_each, 102 * mib, 0));
  EXPECT_FALSE(account.settle(half_a_byte_for_each, 102 * mib, 1));
}

TEST(WriteAccounts, AHurryLeavesADebtOfFourBatchesAtMost) {
  WriteAccount account({.batch_bytes = mib}, 0);
  EXPECT_FALSE(account.settle(half_a_byte_for_each, 0, 1000 * mib));
  EXPECT_FALSE(account.settle(half_a_byte_for_each, 9 * mib, 1000 * mib));
  EXPECT_TRUE(account.settle(half_a_byte_for_each, 10 * mib, 1000 * mib));
}

TEST(WriteAccounts, AStallEarnsABurstOfFourBatchesAtMost) {
  WriteAccount account({.batch_bytes = mib}, 0);
  EXPECT_TRUE(account.settle(half_a_byte_for_each, 1000 * mib, 0));
  EXPECT_TRUE(account.settle(half_a_byte_for_each, 1000 * mib, 3 * mib));
  EXPECT_FALSE(account.settle(half_a_byte_for_each, 1000 * mib, 4 * mib));
}

TEST(ScanPace, ScansKeepTheirQueueShortOnlyWhileCommitsUseAQuickDisk) {
  const auto pages = [](DiskState disk, Duration idle_for) {
    ScanPace pace;
    pace.note_commits(
        plan({}, {.disk = disk, .busy_at = plan_time - idle_for}, plan_time).forces_first);
    return pace.pages();
  };
  EXPECT_EQ(pages(quick, 0s), ScanPace::most_beside_commits);
  EXPECT_EQ(pages(quick, 2s), ScanPace::most_pages);
  EXPECT_EQ(pages(slow, 0s), ScanPace::most_pages);
}

TEST(ScanPace, ScansShortenTheirQueueOnASlowDiskAndGiveWayToOtherReads) {
  ScanPace pace;
  pace.note_wait(1ms, true);
  EXPECT_EQ(pace.pages(), ScanPace::most_pages);
  pace.note_wait(100ms, true);
  EXPECT_EQ(pace.pages(), ScanPace::most_pages / 2);
  pace.note_wait(100ms, false);
  pace.note_wait(100ms, true);
  pace.note_wait(1ms, false);
  EXPECT_EQ(pace.pages(), 1);
  pace.note_wait(1ms, true);
  EXPECT_EQ(pace.pages(), 2);
}

}  // namespace
}  // namespace strake::storage
