#pragma once
#include <algorithm>

#include "base/latch.hpp"
#include "base/time.hpp"

namespace strake::serving {

// How much compressing the whole server does. It runs on threads that give way to all others, and
// each reply is charged for its wait as well as its run. So it takes at most one CPU of an idle
// server, and a busy one soon sends its pages as they are. Thread-safe.
class PackingBudget {
 public:
  static constexpr unsigned most_under_way = 8;

  // Says whether one more reply may be compressed. If so, call end() once it has been.
  [[nodiscard]] bool begin(Time now) {
    const Latched latched(latch_);
    if (under_way_ == most_under_way || paid_at_ > now) return false;
    ++under_way_;
    return true;
  }

  void end(Time began, Time now) {
    const Latched latched(latch_);
    --under_way_;
    paid_at_ = std::max(paid_at_, now - burst) + (now - began);
  }

 private:
  static constexpr Duration burst = std::chrono::milliseconds(250);

  Latch latch_;
  unsigned under_way_ STRAKE_GUARDED_BY(latch_) = 0;
  Time paid_at_ STRAKE_GUARDED_BY(latch_) = Time::min();
};

// One session's: while its pages do not compress, fewer and fewer of its replies are tried.
class PackingBackoff {
 public:
  [[nodiscard]] bool take_turn() {
    if (to_skip_ == 0) return true;
    --to_skip_;
    return false;
  }

  void note(std::size_t plain_bytes, std::size_t packed_bytes) {
    const bool paid = packed_bytes < plain_bytes / 8 * 7;
    to_skip_ = gap_ = paid ? 0 : std::min(2 * gap_ + 1, longest_gap);
  }

 private:
  static constexpr unsigned longest_gap = 63;

  unsigned gap_ = 0;
  unsigned to_skip_ = 0;
};

}  // namespace strake::serving
