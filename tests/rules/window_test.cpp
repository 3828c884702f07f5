#include "core/admission/window.hpp"

#include <deque>

#include <gmock/gmock.h>

namespace strake::core {
namespace {

// A model of a server with an endless backlog. Each update needs `work` of the core, and spends
// `elsewhere` at its client or on the wire.
class WindowUnderLoad : public testing::Test {
 protected:
  struct Outcome {
    double busy = 0;  // The core's share of the time.
    Duration longest_wait{};
  };

  Outcome run(Duration elsewhere, Duration span) {
    Outcome outcome;
    for (const Time end = now + span; now < end; now += work) {
      window.advance(now);
      while (window.has_room()) away.emplace_back(now + elsewhere, window.take_seat());
      if (away.empty() || away.front().first > now) continue;
      const auto [came, seat] = away.front();
      away.pop_front();
      window.note_queueing(now - came);
      window.leave(seat);
      outcome.busy += std::chrono::duration<double>(work) / span;
      outcome.longest_wait = std::max(outcome.longest_wait, now - came);
    }
    return outcome;
  }

  static constexpr Duration work = 100us;
  const Settings settings;
  Window window{settings};
  Time now = Time() + 1h;
  std::deque<std::pair<Time, Window::Era>> away;
};

TEST_F(WindowUnderLoad, KeepsTheQueueShort) {
  const Outcome outcome = run(5ms, 1s);
  EXPECT_GT(outcome.busy, 0.98);
  EXPECT_LT(run(5ms, 1s).longest_wait, 2ms);
}

TEST_F(WindowUnderLoad, KeepsTheCoreBusyWhenUpdatesSpendLongElsewhere) {
  run(5ms, 1s);
  run(25ms, 200ms);
  EXPECT_GT(run(25ms, 1s).busy, 0.9);
}

TEST_F(WindowUnderLoad, NarrowsAgainOnceUpdatesAreQuick) {
  run(25ms, 1s);
  run(5ms, 300ms);
  EXPECT_LT(run(5ms, 1s).longest_wait, 2ms);
}

TEST_F(WindowUnderLoad, DoesNotGrowWhileItIsUnused) {
  for (const Time end = now + 1s; now < end; now += 1ms) window.advance(now);
  EXPECT_EQ(window.size(), settings.least_window);
}

TEST_F(WindowUnderLoad, ForgetsUpdatesThatStayOpen) {
  window.advance(now);
  std::vector<Window::Era> thinkers;
  while (window.has_room()) thinkers.push_back(window.take_seat());
  window.advance(now += 2 * Window::era);
  for (const Window::Era seat : thinkers) window.leave(seat);
  std::size_t seats = 0;
  for (; window.has_room(); ++seats) std::ignore = window.take_seat();
  EXPECT_EQ(seats, window.size());
}

}  // namespace
}  // namespace strake::core
