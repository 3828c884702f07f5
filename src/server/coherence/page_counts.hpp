#pragma once
#include <cstdint>
#include <utility>

#include "base/check.hpp"
#include "base/containers.hpp"

namespace strake::coherence {

// A count for each of 64 pages. Each page is a bit, so that any of them are counted in one step.
class PageCounts {
 public:
  void add(std::uint64_t pages) {
    std::uint64_t carry = pages;
    for (std::uint64_t& digit : digits_) carry &= std::exchange(digit, digit ^ carry);
    if (carry != 0) digits_.push_back(carry);
  }

  void subtract(std::uint64_t pages) {
    std::uint64_t borrow = pages;
    for (std::uint64_t& digit : digits_) borrow &= ~std::exchange(digit, digit ^ borrow);
    check(borrow == 0, "no count falls below zero");
    while (!digits_.empty() && digits_.back() == 0) digits_.pop_back();
  }

  [[nodiscard]] std::uint64_t above_zero() const { return any_digit_from(0); }
  [[nodiscard]] std::uint64_t above_one() const { return any_digit_from(1); }

 private:
  [[nodiscard]] std::uint64_t any_digit_from(std::size_t digit) const {
    std::uint64_t pages = 0;
    for (; digit < digits_.size(); ++digit) pages |= digits_[digit];
    return pages;
  }

  SmallVector<std::uint64_t, 2> digits_;  // Binary, the lowest first.
};

}  // namespace strake::coherence
