#pragma once
#include <array>
#include <cstdint>

#include "core/host/settings.hpp"

namespace strake::core {

// How many updates may be at work at once: enough to keep the server busy, and few enough that
// their messages hardly queue there. Each has a *seat*. As in TCP Vegas, the window follows the
// length of the queue, so distance, thought and waits for locks do not narrow it.
//
// 1. After each interval, it narrows by half of the average queue's excess over `usual_queue`, or
//    widens by half of its shortfall. While there is hardly any queue it grows
//    quickly. It narrows only slowly, since updates that are let in by bursts come back in bursts.
// 2. It stays within about twice the seats in use, so the crowd after a stall cannot all start.
// 3. A seat lapses after one or two eras, since an update that lasts so long is not at work.
class Window {
 public:
  using Era = std::int64_t;
  static constexpr Duration interval = 10ms;
  static constexpr Duration era = 5 * interval;

  explicit Window(const Settings& settings) : settings_(settings), size_(settings.least_window) {}

  [[nodiscard]] bool has_room() const { return seated() < size_; }
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] Era take_seat();
  void leave(Era seated_in);
  // A message has waited this long for the core.
  void note_queueing(Duration waited) { queued_ += waited; }
  // Call it before asking for room.
  void advance(Time now) {
    if (now >= next_change()) adjust(now);
  }
  [[nodiscard]] Time next_change() const { return adjusted_ + interval; }

 private:
  [[nodiscard]] std::size_t seated() const { return seats_[0] + seats_[1]; }
  void adjust(Time now);

  const Settings& settings_;
  std::size_t size_;
  Era era_ = 0;
  std::array<std::size_t, 2> seats_{};  // Taken in this era, and in the one before.
  Time narrowed_;
  Time adjusted_;
  Duration queued_{};  // In all, since then.
};

}  // namespace strake::core
