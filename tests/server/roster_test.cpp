#include "runtime/threads/roster.hpp"

#include <random>

#include <gtest/gtest.h>

namespace strake::test {
namespace {

using server::Roster;
using Duty = Roster::Duty;

class Rosters : public testing::Test {
 protected:
  static constexpr std::size_t workers = 5;

  // Worker 0 is in a brief turn, worker 1 stands by, and the others rest.
  void SetUp() override {
    roster.note_work(0, now);
    ASSERT_EQ(roster.dismiss(1, now), Duty::stand_by);
    for (std::size_t i = 2; i < workers; ++i) ASSERT_EQ(roster.dismiss(i, now), Duty::rest);
  }

  [[nodiscard]] std::size_t on(Duty duty) const {
    std::size_t count = 0;
    for (std::size_t i = 0; i < workers; ++i) count += roster.duty_of(i) == duty ? 1 : 0;
    return count;
  }

  Time now{std::chrono::seconds(1)};
  Roster roster{workers};
};

TEST_F(Rosters, WakeNobodyForAShortLine) {
  const Roster::Call call = roster.call(Roster::turns_each, 0, now);
  EXPECT_FALSE(call.watcher || call.worker);
}

TEST_F(Rosters, WakeWorkersInProportionToTheLineAndTheStandbyLast) {
  for (std::size_t awake = 1; awake < workers; ++awake) {
    EXPECT_FALSE(roster.call(awake * Roster::turns_each, 0, now).worker);
    EXPECT_EQ(roster.call(awake * Roster::turns_each + 1, 0, now).worker, workers - awake);
  }
  EXPECT_TRUE(roster.all_at_work());
  EXPECT_FALSE(roster.call(1000, 1000, now).worker);
}

TEST_F(Rosters, WakeAnotherWorkerForTheNewsDuringALongTurn) {
  roster.note_work(0, now, /*brief=*/false);
  const std::size_t helper = roster.call(0, 0, now).worker.value();
  EXPECT_EQ(roster.dismiss(helper, now), Duty::watch);
}

TEST_F(Rosters, WaitNoLongerThanTheirPatienceForAWorkerThatStalls) {
  EXPECT_EQ(roster.unattended_at(), now + Roster::patience);
  now = roster.unattended_at();
  EXPECT_TRUE(roster.call(1, 0, now).worker);
}

TEST_F(Rosters, LeaveNoTimerInAnIdleServer) {
  EXPECT_EQ(roster.dismiss(0, now), Duty::watch);
  now = roster.unattended_at();
  roster.note_work(1, now);
  EXPECT_EQ(roster.dismiss(1, now), Duty::watch);
  EXPECT_EQ(on(Duty::stand_by), 0);
}

TEST_F(Rosters, CallAWatcherOnceUntilItAnswers) {
  EXPECT_EQ(roster.dismiss(0, now), Duty::watch);
  EXPECT_TRUE(roster.call(1, 0, now).watcher);
  EXPECT_FALSE(roster.call(2, 0, now).watcher);
  roster.note_answer();
  EXPECT_TRUE(roster.call(0, 1, now).watcher);
}

TEST(RostersWithAReserve, CallItLastAndLetItRestFirst) {
  constexpr std::size_t reserve = 3;
  const Time now{std::chrono::seconds(1)};
  Roster roster(4, reserve);
  roster.note_work(0, now);
  ASSERT_EQ(roster.dismiss(1, now), Duty::stand_by);
  ASSERT_EQ(roster.dismiss(2, now), Duty::rest);
  ASSERT_EQ(roster.dismiss(reserve, now), Duty::rest);
  for (const std::size_t next : {2, 1, 3}) EXPECT_EQ(roster.call(1000, 0, now).worker, next);
  EXPECT_TRUE(roster.all_at_work());

  const Time later = now + Roster::patience;
  EXPECT_EQ(roster.dismiss(reserve, later), Duty::watch);  // The others have all stalled.
  roster.note_work(reserve, later);
  EXPECT_EQ(roster.dismiss(0, later), Duty::stand_by);
  EXPECT_EQ(roster.dismiss(reserve, later), Duty::rest);
}

TEST_F(Rosters, NeverLetAllSleepersRestDuringATurn) {
  std::mt19937 dice(1);  // NOLINT(cert-msc*): a test must repeat.
  for (int step = 0; step < 100'000; ++step) {
    now += Roster::patience * (dice() % 8) / 16;
    const std::size_t worker = dice() % workers;
    const Duty duty = roster.duty_of(worker);
    if (duty == Duty::rest || (duty == Duty::stand_by && now < roster.unattended_at())) continue;
    roster.note_work(worker, now, dice() % 8 != 0);
    if (dice() % 2 == 0) {
      roster.dismiss(worker, now);
    } else if (roster.call(dice() % 6, dice() % 8 / 7, now).watcher) {
      roster.note_answer();
    }
    // A called worker is about to look for news, and then it sleeps or calls the next.
    const bool covered = on(Duty::watch) + on(Duty::stand_by) > 0 || on(Duty::rest) == 0;
    ASSERT_TRUE(covered || roster.is_relieved(worker, now)) << "at step " << step;
    ASSERT_LE(on(Duty::stand_by), 1);
  }
}

}  // namespace
}  // namespace strake::test
