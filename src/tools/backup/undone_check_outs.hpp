#pragma once
#include "backup/archive_reader.hpp"
#include "backup/new_database.hpp"

namespace strake::backup {

// A restore that stops before the archive's end undoes the check-outs that were taken afterwards.
// Their accounts' tools may still have drafts. So those that were not checked in are stored as
// ended ones (core/claims/ended_check_outs.hpp), as far as the restored database has what they
// cover. `last` is the archive's last commit that it has. The database `went_on` if a later history
// has commits. Gives a warning if some may be left out.
[[nodiscard]] std::optional<std::string> keep_undone_check_outs(NewDatabase& database,
                                                                std::span<const Extent> extents,
                                                                const ArchiveReader& archive,
                                                                CommitNumber last, bool went_on);

}  // namespace strake::backup
