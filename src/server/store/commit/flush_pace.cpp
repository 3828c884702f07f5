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
// Any disk has hiccups. So forces may be held up for a twentieth of the time, and this long on end.
constexpr int calm_per_stall = 20;
constexpr Duration longest_hiccup = 10ms;
constexpr Duration stalling_lasts = 500ms;

}  // namespace

void FlushPace::note(Duration took, Time ended) {
  usual_.note(took);
  if (took > std::max(8 * usual_.get(), shortest_stall)) note_stall(took, ended);
  ++forces_;
  if (ended - window_began_ < pace_window) return;

  const bool stalled = stalled_ > pace_window / 8;
  const bool again = std::exchange(last_window_stalled_, stalled);
  const bool shrinking = patience_ > 1 && calm_windows_ > patience_;
  if (!stalled) narrow();
  if (stalled && (again || shrinking)) widen();
  window_began_ = ended;
  stalled_ = {};
  forces_ = 0;
}

void FlushPace::note_stall(Duration took, Time ended) {
  stalled_ += took;
  made_up_at_ = std::max(made_up_at_, ended) + calm_per_stall * took;
  if (made_up_at_ <= ended + calm_per_stall * longest_hiccup) return;
  made_up_at_ = ended + calm_per_stall * longest_hiccup;
  stalling_until_ = ended + stalling_lasts;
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

DiskState FlushPace::disk_state(Time now) const {
  return {.slow = std::max(gap_, usual_.get()) > slow_force, .stalling = now < stalling_until_};
}

}  // namespace strake
