#pragma once
#include <span>

#include "history/events.hpp"

namespace strake::history {

// Commits in ascending order, each with the attempt that made it.
using Writers = std::span<const std::pair<CommitNumber, const Attempt*>>;

// What is wrong with what a watch told, if anything. Its changes must be in order and each must be
// a write. None may be missing up to its last commit, from its first or from when it began.
[[nodiscard]] std::optional<std::string> fault_in(const Telling& telling, Writers writers,
                                                  Duration clock_error);

}  // namespace strake::history
