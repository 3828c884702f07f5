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

  [[nodiscard]] std::uint64_t above_zero() const {
    std::uint64_t pages = 0;
    for (const std::uint64_t digit : digits_) pages |= digit;
    return pages;
  }

 private:
  SmallVector<std::uint64_t, 2> digits_;  // Binary, the lowest first.
};

}  // namespace strake::coherence
