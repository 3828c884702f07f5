#pragma once
#include <array>
#include <cstdint>
#include <utility>

#include "base/time.hpp"

namespace strake::coherence {

// Which of 64 pages have changed eight times in this second, or in the one before. Each is a bit.
class Churn {
 public:
  void note_change(std::uint64_t page, Time now) {
    if (now - since_ >= period) {
      busy_before_ = now - since_ < 2 * period ? busy_ : 0;
      busy_ = 0;
      counts_ = {};
      since_ = now;
    }
    std::uint64_t carry = page;
    for (std::uint64_t& digit : counts_) carry &= std::exchange(digit, digit ^ carry);
    busy_ |= carry;
  }

  [[nodiscard]] bool is_busy(std::uint64_t page, Time now) const {
    return ((busy_ | busy_before_) & page) != 0 && now - since_ < 2 * period;
  }

 private:
  static constexpr Duration period = std::chrono::seconds(1);

  Time since_;
  std::uint64_t busy_ = 0;
  std::uint64_t busy_before_ = 0;
  std::array<std::uint64_t, 3> counts_{};  // Binary digits, the lowest first.
};

}  // namespace strake::coherence
