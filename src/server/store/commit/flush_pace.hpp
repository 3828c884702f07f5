#pragma once
#include <algorithm>

#include "base/time.hpp"
#include "store/disk_state.hpp"

namespace strake {

// How long something takes when it does not stall. It follows the quicker times.
class UsualTime {
 public:
  void note(Duration took) {
    usual_ += took < usual_ ? (took - usual_) / 4 : std::min(took - usual_, usual_) / 64;
  }
  [[nodiscard]] Duration get() const { return usual_; }

 private:
  Duration usual_ = std::chrono::milliseconds(1);
};

// Spaces out the log's forces on a disk with a limit on operations a second, such as a cloud
// volume. Forcing at full speed would use up the allowance in a burst, and every commit would then
// stall until it is renewed. No I/O or clock.
//
// 1. The gap grows while forces keep stalling. An evenly slow disk never stalls, and gets none.
// 2. It stays near the rate that the disk has lately granted, since a disk that stalls for reasons
//    of its own gains nothing from it.
// 3. It ends once the stalls stop. If they come straight back, the gap was what had stopped them.
//    It then returns, and shrinks only by degrees, and later each time that they come back.
// 4. A limit that is passed stalls forces in every window. So one such window among calm ones
// counts
//    for nothing, unless the gap is just shrinking by degrees.
class FlushPace {
 public:
  void on_force(Time began) { last_began_ = began; }
  // A group has had the disk for this long, with its mark.
  void note(Duration took, Time ended);
  [[nodiscard]] Time next_force() const { return last_began_ + gap_; }
  [[nodiscard]] DiskState disk_state(Time now) const;

 private:
  void note_stall(Duration took, Time ended);
  void widen();
  void narrow();

  UsualTime usual_;
  Duration gap_{};
  Time last_began_;

  Time made_up_at_;  // When calm will have made up for the stalls so far.
  Time stalling_until_;

  Time window_began_;
  Duration stalled_{};  // In this window.
  unsigned forces_ = 0;
  bool last_window_stalled_ = false;

  double granted_ = 0;  // The most forces in a window that stalled, fading.
  unsigned calm_windows_ = 0;
  Duration ended_gap_{};   // For as long as stalls would be its ending's doing.
  unsigned patience_ = 1;  // In calm windows.
};

}  // namespace strake
