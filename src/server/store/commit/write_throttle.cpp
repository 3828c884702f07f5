#include "store/commit/write_throttle.hpp"

#include <algorithm>
#include <utility>

#include "store/disk/frame.hpp"

namespace strake::storage {
namespace {

using WriteThrottleTime = std::chrono::duration<double>;

// Commits come in bunches, so the unused credit of this long is kept.
constexpr WriteThrottleTime credit_lasts{0.05};

}  // namespace

bool WriteThrottle::allows(std::uint64_t backlog, std::uint64_t limit, Time now) {
  const WriteThrottleTime passed = now - std::exchange(credited_, now);
  const std::uint64_t quarter = limit - free_until(limit);
  const std::uint64_t used = excess(backlog, free_until(limit));
  if (used == 0 || crossing_time_ == Duration{}) {
    credit_ = 0;
    return true;
  }
  const double rate =
      quarter / WriteThrottleTime(crossing_time_).count() * excess(limit, backlog) / used;
  credit_ = std::min(credit_ + rate * passed.count(), rate * credit_lasts.count());
  return credit_ >= 0;
}

}  // namespace strake::storage
