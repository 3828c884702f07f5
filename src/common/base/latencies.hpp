#pragma once
#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "base/time.hpp"

namespace strake {

// Counts waits in buckets that double in length.
struct Latencies {
  static constexpr Duration shortest = std::chrono::nanoseconds(62'500);
  static constexpr std::size_t bounded = 18;  // Up to 8 s. One more bucket takes the rest.

  // The longest wait that a bounded bucket counts.
  [[nodiscard]] static constexpr Duration bound(std::size_t bucket) {
    return shortest * (std::int64_t{1} << bucket);
  }

  [[nodiscard]] static constexpr std::size_t bucket_of(Duration wait) {
    const auto units = static_cast<std::uint64_t>(std::max(wait - Duration(1), {}) / shortest);
    return std::min<std::size_t>(std::bit_width(units), bounded);
  }

  void add(Duration wait) {
    ++counts[bucket_of(wait)];
    total += wait;
  }

  std::array<std::uint64_t, bounded + 1> counts{};
  Duration total{};
};

}  // namespace strake
