#pragma once
#include <algorithm>

#include "base/time.hpp"

namespace strake::server {

// Spaces the log's forces on a disk that rations its operations, as cloud volumes do. Forcing flat
// out spends the ration in a burst, and every commit then waits for the next. No I/O or clock.
//
// The gap grows while forces keep stalling, and shrinks slowly once they stop. A disk that is
// evenly slow never stalls, and gets none.
class FlushPace {
 public:
  void note(Time began, Time ended) {
    const Duration took = ended - began;
    last_began_ = began;
    usual_ += took < usual_ ? (took - usual_) / 4 : std::min(took - usual_, usual_) / 64;
    if (took > std::max(8 * usual_, shortest_stall)) stalled_ += took;
    if (ended - window_began_ < window) return;

    calm_windows_ = stalled_ > window / 8 ? 0 : calm_windows_ + 1;
    if (calm_windows_ == 0) {
      gap_ = std::clamp(gap_ * 3 / 2, shortest_gap, longest_gap);
    } else if (stalled_ == Duration{} || calm_windows_ > patient_windows) {
      gap_ -= gap_ / (calm_windows_ > patient_windows ? 8 : 64);
    }
    if (gap_ < shortest_gap) gap_ = {};
    window_began_ = ended;
    stalled_ = {};
  }

  [[nodiscard]] Time next_force() const { return last_began_ + gap_; }
  // Whether the disk has few operations to spare.
  [[nodiscard]] bool disk_is_slow() const { return std::max(gap_, usual_) > slow_force; }

 private:
  static constexpr Duration window = std::chrono::milliseconds(250);
  static constexpr unsigned patient_windows = 40;
  static constexpr Duration shortest_stall = std::chrono::milliseconds(5);
  static constexpr Duration shortest_gap = std::chrono::microseconds(300);
  static constexpr Duration longest_gap = std::chrono::milliseconds(10);
  static constexpr Duration slow_force = std::chrono::milliseconds(2);

  Duration usual_ = std::chrono::milliseconds(1);  // Follows the quicker forces.
  Duration gap_{};
  Time last_began_;
  Time window_began_;
  Duration stalled_{};
  unsigned calm_windows_ = 0;
};

}  // namespace strake::server
