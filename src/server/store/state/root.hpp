#pragma once
#include "store/backlog.hpp"
#include "store/frame.hpp"
#include "store/identity.hpp"

namespace strake::storage {

inline constexpr const char* state_folder = "state";
inline constexpr const char* root_name = "state/root";

// Names the current checkpoint. Everything else on disk is found from here.
// A database of format 1 opens with the defaults of the fields after `log_end`.
struct Root {
  Identity identity;
  std::uint64_t checkpoints = 0;
  std::uint64_t journal = 0;  // The number of the journal file, and how much of it counts.
  std::uint64_t journal_bytes = 0;
  ReplayPoint replay;
  // The checkpoint holds effects of the log up to here, so the log may not end sooner.
  std::uint64_t log_end = 0;
  // Once the database has been given a new history in place. The log still bears the first.
  std::uint64_t later_history = 0;

  [[nodiscard]] std::uint64_t history() const {
    return later_history != 0 ? later_history : identity.history;
  }
};

// Throws NotFound if the disk holds no database, and Corrupt if the root is unreadable.
[[nodiscard]] Root read_root(Disk& disk);
// Whether the root that counts is still format 1's.
[[nodiscard]] bool awaits_migration(Disk& disk);
// Writes two copies, one after the other, so that neither a crash nor damage to one loses it.
void write_root(File& file, const Root& root);
// Writes `root` again over each copy that cannot be read or is not that. Says whether there was
// any.
bool mend_root(Disk& disk, const Root& root);
// Makes both copies durably equal to `root`, whatever a crash left of them, and so takes a database
// of format 1 to format 2. A start does this before it writes anything else.
void confirm_root(Disk& disk, const Root& root);
inline constexpr std::uint64_t root_bytes = 2 * block_size;

}  // namespace strake::storage
