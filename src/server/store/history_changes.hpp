#pragma once
#include <limits>
#include <vector>

#include "model/trail.hpp"

// What a store remembers of `strake adopt` and `strake cluster force`. The root has these structs,
// so a change to one changes the format.
namespace strake {

// An adoption does not read the log, so the next start puts the last commit in place of this.
inline constexpr CommitNumber unknown_commit = std::numeric_limits<CommitNumber>::max();

// A history that this store has carried on under another id.
struct EndedHistory {
  std::uint64_t history = 0;
  trail::Mark last{unknown_commit};  // That was kept.
};

struct HistoryChanges {
  static constexpr std::size_t most_ended = 64;  // They must fit in the root's block.

  std::vector<EndedHistory> ended;  // Oldest first.
  // How often the database has gone back to the present history from another, and its newest commit
  // the last time.
  std::uint32_t returns = 0;
  CommitNumber returned_at = 0;
};

}  // namespace strake
