#pragma once
#include <algorithm>
#include <utility>

#include "base/time.hpp"
#include "model/limits.hpp"

namespace strake::client {

// Judges whether the link is so slow that pages would come sooner compressed. It goes by most of
// the recent replies, so neither one stall of the server nor one burst changes its mind.
class LinkSpeed {
 public:
  [[nodiscard]] bool is_slow() const { return score_ >= slow_score; }

  // A frame came at `now`, which an infinitely fast link could have brought at `earliest`.
  void note(std::size_t bytes, Time earliest, Time now) {
    const Duration sending = now - std::max(earliest, std::exchange(last_frame_, now));
    if (sending < bytes * slow_byte) {
      score_ = std::max(score_ - 1, 0);
    } else if (sending >= worth_saving) {
      score_ = std::min(score_ + 1, most_score);
    }
  }

  // Smaller frames say nothing.
  static constexpr std::size_t least_bytes = 4 * limits::kib;

 private:
  // 200 Mbit/s. Compressing would pay on links several times as fast, but not for the server's CPU.
  static constexpr Duration slow_byte = std::chrono::nanoseconds(40);
  static constexpr Duration worth_saving = std::chrono::milliseconds(2);
  static constexpr int slow_score = 2;
  static constexpr int most_score = 8;

  Time last_frame_ = Time::min();
  int score_ = 0;
};

}  // namespace strake::client
