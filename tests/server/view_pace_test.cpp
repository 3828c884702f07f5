#include "runtime/reads/view_pace.hpp"

#include <atomic>
#include <future>

#include <gtest/gtest.h>

namespace strake::test {
namespace {

// One read is under way, and a second has asked whether the cleaner is behind a few times since.
class ViewPaces : public testing::Test {
 protected:
  ViewPaces() {
    std::promise<void> begun;
    first = std::async(std::launch::async, [&] {
      pace.take_turn([&] {
        begun.set_value();
        first_may_end.get_future().wait();
      });
    });
    begun.get_future().wait();
    second = std::async(std::launch::async, [&] { pace.take_turn([&] { second_ran = true; }); });
    while (looks < 4 && !second_ran) std::this_thread::yield();
  }

  std::atomic<bool> behind = true;
  std::atomic<int> looks = 0;
  std::atomic<bool> second_ran = false;
  server::ViewPace pace{[this] {
    ++looks;
    return behind.load();
  }};
  std::promise<void> first_may_end;
  std::future<void> first;
  std::future<void> second;
};

TEST_F(ViewPaces, E33ReadsTakeTurnsWhileTheCleanerIsBehind) {
  EXPECT_FALSE(second_ran);
  first_may_end.set_value();
  second.get();
  EXPECT_TRUE(second_ran);
}

TEST_F(ViewPaces, E33ReadsTakeTurnsAfterAnEditorsHasQueued) {
  pace.note_urgent_read(std::chrono::seconds(1));
  const Time noted = LeaseClock::now();
  behind = false;
  for (const int seen = looks; looks < seen + 3 && !second_ran;) std::this_thread::yield();
  // They give way for ten seconds, which only a stalled machine lets pass.
  EXPECT_TRUE(!second_ran || LeaseClock::now() - noted > std::chrono::seconds(5));
  first_may_end.set_value();
}

TEST_F(ViewPaces, E33ReadsTakeTurnsAfterEditorsHaveQueuedBrieflyAgainAndAgain) {
  constexpr std::chrono::milliseconds took(50);
  const Time began = LeaseClock::now();
  for (int reads = 0; reads < 8; ++reads) {
    std::this_thread::sleep_for(took);
    pace.note_urgent_read(took);
  }
  behind = false;
  for (const int seen = looks; looks < seen + 3 && !second_ran;) std::this_thread::yield();
  // They give way for a second and a half.
  EXPECT_TRUE(!second_ran || LeaseClock::now() - began > std::chrono::seconds(1));
  first_may_end.set_value();
}

TEST_F(ViewPaces, E33ReadsGoSideBySideOnceItHasCaughtUp) {
  EXPECT_FALSE(second_ran);
  behind = false;
  second.get();
  first_may_end.set_value();
}

TEST_F(ViewPaces, H2AReadThatIsDueGivesWayNoLonger) {
  bool ran = false;
  pace.take_turn([&] { ran = true; }, 1, LeaseClock::now() + std::chrono::milliseconds(20));
  EXPECT_TRUE(ran);
  EXPECT_FALSE(second_ran);
  first_may_end.set_value();
}

// If the inner read gave way, it would ask again whether the cleaner is behind.
TEST(ViewPace, H2ADiskThatIsSlowWithoutViewsHoldsNoneBack) {
  int looks = 0;
  server::ViewPace pace([&] { return ++looks < 0; });
  const Time began = LeaseClock::now();
  pace.note_urgent_read(std::chrono::milliseconds(450));
  pace.take_turn([&] {
    pace.note_urgent_read(std::chrono::milliseconds(600), 4);
    pace.take_turn([] {});
  });
  // What is usual is forgotten after ten seconds, which only a stalled machine lets pass.
  EXPECT_TRUE(looks == 2 || LeaseClock::now() - began > std::chrono::seconds(5)) << looks;
}

TEST(ViewPace, H5OneHiccupHoldsNoneBack) {
  int looks = 0;
  server::ViewPace pace([&] { return ++looks < 0; });
  Duration noting{};
  pace.take_turn([&] {
    const Time began = LeaseClock::now();
    for (int reads = 0; reads < 32; ++reads) pace.note_urgent_read(std::chrono::milliseconds(100));
    noting = LeaseClock::now() - began;
    pace.take_turn([] {});
  });
  // A stalled machine makes them several hiccups.
  EXPECT_TRUE(looks == 2 || noting > std::chrono::milliseconds(50)) << looks;
}

}  // namespace
}  // namespace strake::test
