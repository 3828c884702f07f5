#pragma once
#include <algorithm>
#include <span>

#include <strake/ids.hpp>

namespace strake {

// One run of the server. The id is random, so that two runs from one old disk differ.
struct Epoch {
  std::uint64_t id = 0;
  CommitNumber after = 0;  // The newest commit when it began.
};

// The id of the epoch that made `commit`, or zero for the empty state.
[[nodiscard]] inline std::uint64_t epoch_of(CommitNumber commit, std::span<const Epoch> epochs) {
  const auto later = std::ranges::lower_bound(epochs, commit, {}, &Epoch::after);
  return later == epochs.begin() ? 0 : std::prev(later)->id;
}

}  // namespace strake
