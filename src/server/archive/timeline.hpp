#pragma once
#include "archive/format.hpp"
#include "store/store.hpp"

// Gives judge_copy() the position that an archive has of a database's own history. `epochs` are the
// database's, and the last is the running one.
namespace strake {

// The archive has a commit or a change to the accounts that the database lacks, or has made
// differently.
class ForeignArchive : public Error {
 public:
  ForeignArchive(const Directory& folder, CommitNumber commit, std::string_view verb = "has");
  // For a change to the accounts.
  explicit ForeignArchive(const Directory& folder);
};

// Nothing if it is missing, blank or cannot be read.
[[nodiscard]] std::optional<ArchiveEnd> readable_end(const Directory& folder);

[[nodiscard]] Position position_of(std::uint64_t history, const ArchiveEnd& end);
// How far a history's folder records that it has gone, if its end can be read.
[[nodiscard]] std::optional<Position> archived_position(const Directory& archive,
                                                        std::uint64_t history);

// How far some files go, for all that can be read of them.
struct Readable {
  std::optional<CommitId> last;
  CommitNumber file = 0;  // The one that has it.
  AccountsMark accounts;
  bool refused = false;  // The disk did not give all, so they may go further.
};
[[nodiscard]] Readable last_readable(const Directory& folder, std::uint64_t history,
                                     std::span<const CommitNumber> files);

// Throws ForeignArchive unless the database has `commit`, which was found in the archive's
// `folder`.
void require_own_commit(const Directory& folder, CommitId commit, std::span<const Epoch> epochs);

// The same for the last commit that the folder records as confirmed. It only reads, so it can judge
// by an archive that is read-only, full or in another server's use. What it cannot read proves
// nothing, and is no error.
void require_confirmed_commits(const Directory& folder, std::uint64_t history,
                               std::span<const Epoch> epochs);

// Both of those for a change to the accounts, where the database's last is `own`. If that is
// later, only its log can tell.
void require_own_change(const Directory& folder, AccountsMark change, AccountsMark own);
void require_confirmed_accounts(const Directory& folder, AccountsMark own);

// Both commits and changes, but this throws DiskError unless it could read how far they go.
void require_known_end(const Directory& folder, std::uint64_t history,
                       std::span<const Epoch> epochs, AccountsMark accounts);

// Throws ForeignArchive if the mark shows a commit after a stopped database's `last`.
void require_marked_commit(const Directory& folder, CommitNumber last);

}  // namespace strake
