#pragma once
#include <algorithm>
#include <span>

#include "store/store.hpp"

namespace strake {

// The id of the epoch that made `commit`, or zero for the empty state. Two copies of a database
// that have gone their own ways use the same commit numbers, but never in the same epoch.
[[nodiscard]] inline std::uint64_t epoch_of(std::span<const Epoch> epochs, CommitNumber commit) {
  const auto later = std::ranges::lower_bound(epochs, commit, {}, &Epoch::after);
  return later == epochs.begin() ? 0 : std::prev(later)->id;
}

}  // namespace strake
