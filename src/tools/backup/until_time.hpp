#pragma once
#include "backup/format.hpp"
#include "folder/archive.hpp"

namespace strake::backup {

// The commit that was the newest when the server's clock showed `time`, or nothing if the archive
// has no later one. Throws Misuse if that was before the backup, or if a step of the clock leaves
// more than one answer. Only the rest of the archive can show that, so it reads it all.
[[nodiscard]] std::optional<CommitNumber> commit_at(WallTime time, const Manifest& manifest,
                                                    ArchiveReader archive,
                                                    const OnProgress& progress);

}  // namespace strake::backup
