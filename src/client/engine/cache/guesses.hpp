#pragma once
#include <algorithm>
#include <array>
#include <utility>

#include "engine/cache/usage.hpp"
#include "model/limits.hpp"

namespace strake::client {

// Learns which kinds of prefetching help this connection's program: fetching the rest of an
// object's page, and fetching what the object refers to.
class Guesses {
 public:
  // Beyond its bytes, each page in a reply costs the two ends about as much CPU as this many do.
  static constexpr std::size_t bytes_for_a_page = limits::kib;
  // A message costs the two ends about as much CPU as sending this many bytes does.
  static constexpr std::ptrdiff_t bytes_for_a_trip = 24 * limits::kib;

  // Whether the next page should be fetched whole. Whole pages are on credit, which is earned when
  // a part proves too little. So a program that reads neighbours gets them, and one that does not
  // pays for a bounded number.
  [[nodiscard]] bool take_whole_page() {
    parts_since_regret_ += whole_pages_ == 0 ? 1 : 0;
    if (whole_pages_ == 0) return false;
    --whole_pages_;
    return true;
  }
  void regret_part() {
    const bool soon = std::exchange(parts_since_regret_, 0) <= first_whole_pages;
    grant_ = soon ? std::min(2 * grant_, most_whole_pages) : least_whole_pages;
    whole_pages_ = std::max(whole_pages_, grant_);
  }

  // Whether to follow references from a miss. That goes on while the round trips that it saves are
  // worth the bytes that it brings. Otherwise it is tried again once in a few hundred misses.
  [[nodiscard]] bool may_follow(Miss miss) {
    credit(miss, bytes_for_trying);
    return balance(miss) > 0;
  }
  void note_followed(Miss miss, std::size_t bytes) {
    balance(miss) = std::max(balance(miss) - static_cast<std::ptrdiff_t>(bytes), -most_balance);
  }
  void note_saved_trip(Miss miss) { credit(miss, bytes_for_a_trip); }

 private:
  static constexpr unsigned first_whole_pages = 64;
  static constexpr unsigned least_whole_pages = 8;
  static constexpr unsigned most_whole_pages = 4096;
  static constexpr std::ptrdiff_t bytes_for_trying = 64;
  static constexpr std::ptrdiff_t most_balance = 8 * bytes_for_a_trip;

  std::ptrdiff_t& balance(Miss miss) { return balances_[static_cast<std::size_t>(miss)]; }
  void credit(Miss miss, std::ptrdiff_t bytes) {
    balance(miss) = std::min(balance(miss) + bytes, most_balance);
  }

  unsigned whole_pages_ = first_whole_pages;
  unsigned grant_ = least_whole_pages / 2;
  unsigned parts_since_regret_ = 0;
  std::array<std::ptrdiff_t, 4> balances_{2 * bytes_for_a_trip, 2 * bytes_for_a_trip,
                                          bytes_for_a_trip, bytes_for_a_trip};
};

}  // namespace strake::client
