#pragma once
#include <algorithm>

#include "base/time.hpp"
#include "model/limits.hpp"

namespace strake::client {

// Whether it pays to fetch a tree's nodes. It does not where keys are scattered, so that a leaf is
// seldom used twice. Each key then takes a round trip either way, and the server's own descent
// makes that a small one, and leaves nothing to track. Sums are in round trips.
class TreeAccount {
 public:
  [[nodiscard]] bool is_in_debt() const { return balance_ < 0; }
  // Keys were found in nodes that had been fetched before, or would have been.
  void note_hits(std::size_t keys) { add(trip * static_cast<std::ptrdiff_t>(keys)); }
  // Nodes of this size were fetched, and must now be tracked.
  void note_miss(std::size_t bytes) {
    add(-trip - (trip * static_cast<std::ptrdiff_t>(bytes) / bytes_for_a_trip));
  }
  // Each pays a little towards another try.
  void note_descents(std::size_t keys) { add(static_cast<std::ptrdiff_t>(keys)); }
  // The server gives up at a branch that is not in its memory, and so may well do so again.
  void note_failed_descent() { add(16 * trip); }

  // Some leaf is being split all the time, so a lock on its header would be in the way.
  void note_splitting(Time now) { splitting_until_ = now + std::chrono::seconds(10); }
  [[nodiscard]] bool is_splitting(Time now) const { return now < splitting_until_; }

  bool operator==(const TreeAccount&) const = default;

 private:
  static constexpr std::ptrdiff_t trip = 64;
  static constexpr std::ptrdiff_t bytes_for_a_trip = limits::page;

  void add(std::ptrdiff_t amount) {
    balance_ = std::clamp(balance_ + amount, -16 * trip, 256 * trip);
  }

  std::ptrdiff_t balance_ = 32 * trip;
  Time splitting_until_ = Time::min();
};

}  // namespace strake::client
