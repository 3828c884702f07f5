#pragma once
#include <algorithm>
#include <utility>

#include "base/time.hpp"
#include "model/limits.hpp"

namespace strake::client {

// Judges whether the link is so slow that pages would come sooner compressed. A long link counts as
// slow until it proves otherwise. Recent replies vote, so that no one stall or burst decides.
class LinkSpeed {
 public:
  static constexpr std::size_t least_bytes = 16 * limits::kib;  // Smaller frames say nothing.

  // A near client never asks. A busy server would look like a slow link to it, and that is just
  // when compressing would cost most.
  [[nodiscard]] bool is_slow(Duration round_trip) const {
    return round_trip >= shortest_long_trip && score_ > 0;
  }

  // A frame came at `now`, which an infinitely fast link could have brought at `earliest`.
  void note(std::size_t bytes, Time earliest, Time now) {
    const Duration sending = now - std::max(earliest, std::exchange(last_frame_, now));
    score_ = std::clamp(score_ + (sending < bytes * slow_byte ? -1 : 1), -most_score, most_score);
  }

 private:
  static constexpr Duration shortest_long_trip = std::chrono::milliseconds(5);
  // 200 Mbit/s. Compressing would save time on faster links too, but not enough for its CPU.
  static constexpr Duration slow_byte = std::chrono::nanoseconds(40);
  static constexpr int most_score = 4;

  Time last_frame_ = Time::min();
  int score_ = most_score;
};

}  // namespace strake::client
