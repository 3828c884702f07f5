#pragma once
#include "backup/archive_reader.hpp"
#include "backup/format.hpp"

namespace strake::backup {

// The last commit that the server had made at `time`, by its own clock. Throws Misuse, naming the
// commits to choose from, if that is before the backup, past the archive's end, or in doubt.
[[nodiscard]] CommitNumber commit_at(WallTime time, const BackupReader& backup,
                                     const ArchiveReader& archive);

// As 2031-05-17T09:30:00.250000000Z: in full, so that it names the same state when it is read back.
[[nodiscard]] std::string to_string(WallTime time);

}  // namespace strake::backup
