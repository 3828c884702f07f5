#include "engine/connection/failure_detector.hpp"

#include <gtest/gtest.h>

namespace strake::client {
namespace {

using namespace std::chrono_literals;

class Suspicion : public testing::Test {
 protected:
  // For so long a request waits, and the server answers the session's Ping each second, and any
  // other at once. Gives the number of those others.
  int wait(Duration span, bool crowded) {
    int pings = 0;
    detector.on_asked(now);
    for (Duration waited{}; waited < span; waited += 50ms, now += 50ms) {
      EXPECT_FALSE(detector.aroused(now));
      const bool pinged = detector.take_ping(now);
      pings += pinged ? 1 : 0;
      if (!pinged && waited % 1s != 950ms) continue;
      if (crowded) detector.on_crowded(now);
      detector.on_heard(/*waiting=*/true, now);
    }
    return pings;
  }

  Time now = Time{} + 1h;
  FailureDetector detector{0};
};

TEST_F(Suspicion, SparesACrowdedServerItsPingsAndStillFindsItSilent) {
  EXPECT_EQ(wait(10s, /*crowded=*/true), 1);
  EXPECT_TRUE(detector.take_ping(now + 1500ms));
  EXPECT_TRUE(detector.aroused(now + 2s));
}

TEST_F(Suspicion, IsAsQuickAsEverOnceTheCrowdHasGone) {
  std::ignore = wait(10s, /*crowded=*/true);
  EXPECT_GT(wait(10s, /*crowded=*/false), 10);
  EXPECT_TRUE(detector.aroused(now + 750ms));
}

}  // namespace
}  // namespace strake::client
