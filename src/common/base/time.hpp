#pragma once
#include <chrono>

namespace strake {

using Duration = std::chrono::nanoseconds;

// The clock of leases: it counts through suspend and ignores the time of day.
// State machines never call now(); they are told the time.
struct LeaseClock {
  using duration = Duration;
  using rep = duration::rep;
  using period = duration::period;
  using time_point = std::chrono::time_point<LeaseClock>;
  static constexpr bool is_steady = true;

  static time_point now() noexcept;
};

using Time = LeaseClock::time_point;
inline constexpr Time never = Time::max();

}  // namespace strake
