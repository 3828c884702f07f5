#pragma once
#include <variant>

#include "backup/dating.hpp"
#include "model/lineage.hpp"

namespace strake::backup {

// The last commit to restore, or the last moment whose commits are.
using Until = std::variant<CommitNumber, WallTime>;

struct RestoreOptions {
  std::filesystem::path backup;
  std::filesystem::path folder;
  std::optional<std::filesystem::path> archive;
  std::optional<Until> until;  // By default, the end of the archive.
  bool trial = false;  // It then makes another database, with keys of its own and no archive.
  std::vector<Lineage> replaced;  // Besides those that the backup, archive and machine know of.
};

// The state that was restored, in the terms of the history that it came from.
struct Restored {
  CommitNumber commit = 0;
  WallTime time;
  std::vector<std::string> warnings;     // Of what came later, and of revisions that it lacks.
  std::optional<std::string> shortfall;  // Why it may lack commits that were asked for.
  bool has_administrator = false;
};

// Makes a database with a new history, at which the URLs of the restored state work, in a new or
// empty folder. Later revocations and keys in the archive are kept. Leaves nothing behind if it
// throws: Corrupt, or Misuse if it cannot stop at `until`.
Restored restore(const RestoreOptions& options, const OnProgress& progress);
// The last commit that it would restore for a `time`. Throws Misuse if it cannot tell.
[[nodiscard]] CommitNumber commit_at(WallTime time, const RestoreOptions& options);

}  // namespace strake::backup
