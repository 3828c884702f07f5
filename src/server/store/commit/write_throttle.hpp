#pragma once
#include <cstdint>

#include "base/time.hpp"

namespace strake::storage {

// Slows commits gradually as the backlog nears its limit. No I/O or clock. One thread at a time.
//
// Up to three quarters of the limit they are free. From there, the bytes that they may log in a
// second fall smoothly towards none. So a lasting overload settles at the cleaner's own speed with
// room still in hand, and if the cleaner stops, commits go on at a falling rate.
class WriteThrottle {
 public:
  // Halfway through that last quarter, the rate would cross all of it in `crossing_time`.
  explicit WriteThrottle(Duration crossing_time) : crossing_time_(crossing_time) {}

  [[nodiscard]] static std::uint64_t free_until(std::uint64_t limit) { return limit - limit / 4; }
  [[nodiscard]] bool allows(std::uint64_t backlog, std::uint64_t limit, Time now);
  void charge(std::uint64_t bytes) { credit_ -= static_cast<double>(bytes); }

 private:
  const Duration crossing_time_;
  double credit_ = 0;
  Time credited_;
};

}  // namespace strake::storage
