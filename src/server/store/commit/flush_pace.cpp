#include "store/commit/flush_pace.hpp"

#include <algorithm>
#include <utility>

namespace strake {
namespace {

using namespace std::chrono_literals;

constexpr Duration pace_window = 250ms;
constexpr unsigned most_patience = 64;
constexpr unsigned windows_to_recover = 4;
constexpr Duration shortest_stall = 5ms;
constexpr Duration shortest_gap = 300us;
constexpr Duration longest_gap = 16ms;
constexpr Duration slow_force = 2ms;

}  // namespace

void FlushPace::note(Duration took, Time ended) {
  usual_.note(took);
  if (took > std::max(8 * usual_.get(), shortest_stall)) stalled_ += took;
  ++forces_;
  if (ended - window_began_ < pace_window) return;

  stalled_ > pace_window / 8 ? widen() : narrow();
  window_began_ = ended;
  stalled_ = {};
  forces_ = 0;
}

void FlushPace::widen() {
  gap_ = std::max(gap_, std::exchange(ended_gap_, {}));
  if (gap_ > Duration{} && calm_windows_ > patience_) {
    patience_ = std::min(2 * patience_, most_patience);
  }
  calm_windows_ = 0;
  granted_ = std::max<double>(granted_ * 0.99, forces_);
  const auto enough = std::chrono::duration_cast<Duration>(1.5 * pace_window / granted_);
  gap_ = std::clamp(std::min(gap_ * 3 / 2, enough), shortest_gap, longest_gap);
}

void FlushPace::narrow() {
  if (++calm_windows_ > patience_) {
    if (patience_ == 1 && gap_ > Duration{}) ended_gap_ = std::exchange(gap_, {});
    gap_ -= gap_ / 8;
  }
  if (calm_windows_ > patience_ + windows_to_recover) ended_gap_ = {};
  if (std::max(gap_, ended_gap_) >= shortest_gap) return;
  gap_ = {};
  granted_ = 0;
  patience_ = 1;
}

DiskState FlushPace::disk_state() const {
  if (std::max(gap_, usual_.get()) <= slow_force) return DiskState::quick;
  const bool stalling = gap_ > slow_force && calm_windows_ < windows_to_recover;
  return stalling ? DiskState::saturated : DiskState::slow;
}

}  // namespace strake
