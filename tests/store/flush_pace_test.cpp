#include "store/commit/flush_pace.hpp"

#include <gtest/gtest.h>

namespace strake::test {
namespace {

using namespace std::chrono_literals;

// A log that always has something to force.
class PacedLog : public testing::Test {
 protected:
  // Returns how many forces took over 20 ms. `force(now)` gives the time at which one ends.
  template <class Force>
  int run_for(Duration span, Force force) {
    int stalls = 0;
    for (const Time end = now + span; now < end;) {
      const Time began = std::max(now, pace.next_force());
      now = force(began);
      pace.on_force(began);
      pace.note(now - began, now);
      stalls += now - began > 20ms ? 1 : 0;
    }
    return stalls;
  }

  [[nodiscard]] bool waits() const { return pace.next_force() > now; }

  [[nodiscard]] DiskState state() const { return pace.disk_state(now); }

  // Twenty quick forces in each tenth of a second.
  Time rationed(Time began) {
    if (began >= refill) {
      refill = began + 100ms;
      ration = 20;
    }
    return ration-- > 0 ? began + 300us : refill;
  }

  FlushPace pace;
  Time now{1h};
  Time refill;
  int ration = 0;
};

TEST_F(PacedLog, KeepsWithinARationAndRecoversWhenItIsLifted) {
  const auto force = [&](Time began) { return rationed(began); };
  EXPECT_GT(run_for(3s, force), 10);
  EXPECT_LT(run_for(60s, force), 10);
  EXPECT_TRUE(state().slow);
  EXPECT_FALSE(state().stalling);
  run_for(20s, [](Time began) { return began + 300us; });
  EXPECT_FALSE(waits());
  EXPECT_FALSE(state().slow);
}

TEST_F(PacedLog, FindsTheDiskStallingOnlyWhileForcesKeepStalling) {
  run_for(10s, [&](Time began) { return rationed(rationed(rationed(rationed(began)))); });
  EXPECT_TRUE(state().stalling);
  run_for(2s, [&](Time began) { return rationed(began); });
  EXPECT_TRUE(state().slow);
  EXPECT_FALSE(state().stalling);
}

TEST_F(PacedLog, NeverWaitsForAnEvenlySlowDisk) {
  run_for(20s, [](Time began) { return began + 10ms; });
  EXPECT_FALSE(waits());
  EXPECT_TRUE(state().slow);
  EXPECT_FALSE(state().stalling);
}

TEST_F(PacedLog, HardlyWaitsForADiskThatStallsByItselfAndSoonForgets) {
  run_for(10s, [](Time began) {
    const Duration phase = began.time_since_epoch() % 100ms;
    return began + (phase < 30ms ? 30ms - phase : 0ms) + 300us;
  });
  EXPECT_LT(pace.next_force() - now, 1ms);
  run_for(4s, [](Time began) { return began + 300us; });
  EXPECT_FALSE(waits());
}

TEST_F(PacedLog, EndsTheGapWithinASecondOfASpellOfStalls) {
  for (const Duration spell : {1s, 4s, 30s}) {
    int forces = 0;
    run_for(spell, [&](Time began) { return began + (++forces % 4 == 0 ? 20ms : 0ms) + 300us; });
    run_for(1ms, [](Time began) { return began + 300us; });
    EXPECT_TRUE(waits());
    run_for(900ms, [](Time began) { return began + 300us; });
    EXPECT_FALSE(waits());
    run_for(2s, [](Time began) { return began + 300us; });
  }
}

TEST_F(PacedLog, LoneStallsDoNotKeepTheGapOfABadSpell) {
  const auto stalling_every = [](Duration period) {
    return [period, next = Time()](Time began) mutable {
      if (began < next) return began + 700us;
      next = began + period;
      return began + 60ms;
    };
  };
  run_for(60s, stalling_every(150ms));
  EXPECT_TRUE(state().slow);
  run_for(30s, stalling_every(1200ms));
  EXPECT_FALSE(waits());
  EXPECT_FALSE(state().slow);
}

TEST_F(PacedLog, IgnoresOneLongStall) {
  const auto quick = [](Time began) { return began + 300us; };
  run_for(1s, quick);
  run_for(1ms, [](Time began) { return began + 2s; });
  run_for(1ms, quick);
  EXPECT_FALSE(waits());
}

}  // namespace
}  // namespace strake::test
