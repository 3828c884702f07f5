#pragma once
#include <variant>

#include "backup/format.hpp"
#include "folder/archive.hpp"

namespace strake::backup {

// The last commit to restore, or the last moment whose commits are.
using Until = std::variant<CommitNumber, WallTime>;

struct RestoreOptions {
  std::filesystem::path backup;
  std::filesystem::path folder;
  std::optional<std::filesystem::path> archive;
  std::optional<Until> until;  // By default, the end of the archive.
};

// The state that was restored, in the terms of the history that it came from.
struct Restored {
  CommitNumber commit = 0;
  WallTime time;
};

// Makes a database with a new history, the backup's keys and the latest accounts, in a new or empty
// folder. Leaves nothing behind if it throws: Corrupt, or Misuse if it cannot stop at `until`.
Restored restore(const RestoreOptions& options, const OnProgress& progress);

// What carries the backup forward. Throws WrongFolder if the archive has none of its history.
[[nodiscard]] ArchiveReader open_archive(const std::filesystem::path& archive,
                                         const Manifest& manifest);
// Throws Misuse: the state that was asked for is older than the backup.
[[noreturn]] void report_too_new(const Manifest& manifest);

// As 2031-05-17T09:30:00.250Z.
[[nodiscard]] std::string to_string(WallTime time);

}  // namespace strake::backup
