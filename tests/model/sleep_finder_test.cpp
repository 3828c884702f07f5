#include "base/sleep_finder.hpp"

#include <gtest/gtest.h>

namespace strake {
namespace {

using namespace std::chrono_literals;

class Sleeps : public testing::Test {
 protected:
  // How far the finder's time moves as the two clocks do.
  Duration after(Duration by_day, Duration by_counter) {
    const Duration before = finder_.now([this] { return clocks_; });
    clocks_.time_of_day += by_day;
    clocks_.counter += by_counter;
    return finder_.now([this] { return clocks_; }) - before;
  }

 private:
  SleepFinder::Reading clocks_{.time_of_day = 500'000h, .counter = 3h};
  SleepFinder finder_{clocks_};
};

TEST_F(Sleeps, OneThatTheCounterMissesCountsOnceAndForASecondAtMost) {
  EXPECT_EQ(after(600ms, 1ms), 600ms);
  EXPECT_EQ(after(1ms, 1ms), 1ms);
  EXPECT_EQ(after(8h, 1ms), 1001ms);
  EXPECT_EQ(after(1ms, 1ms), 1ms);
}

TEST_F(Sleeps, OneThatTheCounterSeesAddsNothing) { EXPECT_EQ(after(8h, 8h), 8h); }

TEST_F(Sleeps, AClockThatIsSetBackTakesNothingAwayAndHidesNoLaterOne) {
  EXPECT_EQ(after(-1h, 1ms), 1ms);
  EXPECT_EQ(after(600ms, 0ms), 600ms);
}

}  // namespace
}  // namespace strake
