#pragma once
#include <chrono>

#include "archive/format.hpp"
#include "folder/kinds.hpp"
#include "model/revision.hpp"
#include "protocol/replies.hpp"
#include "store/store.hpp"

// A backup is a folder of record files: the pages of one committed state, and a manifest. That is
// written last, and vouches for every other file. With revisions, the pages are those of the
// oldest, and then those that each later revision changes, and last those that the state does.
namespace strake::backup {

using WallTime = std::chrono::system_clock::time_point;

struct PageRecord {
  PageId page = 0;
  Page image;
};

// Except in format 1, a second record follows: the epoch that made the commit. From format 4 on, a
// third lists the revisions that it has, oldest first, and a fourth those that it lacks. From
// format 6 on, a fifth says when revisions expire, a sixth where the file of the trail ends, and
// each further one has the owners of one extent's pages.
struct Manifest {
  protocol::Inventory inventory;
  WallTime taken;                       // Just after the state was chosen.
  std::vector<RecordPoint> page_files;  // Where each one ends.
};

struct SavedRevision {
  RevisionRecord record;
  std::uint64_t page_files = 0;  // Its state is that of this many.
};

// One that the server could not read when the backup was taken.
struct UnsavedRevision {
  Revision revision;
  std::string cause;

  [[nodiscard]] std::string warning() const;
};

inline constexpr FileKind manifest_kind = {'S', 'T', 'R', 'A', 'K', 'M', 'A', 'N'};
inline constexpr FileKind pages_kind = {'S', 'T', 'R', 'A', 'K', 'P', 'G', 'S'};
// Its records are listings of the trail, in order.
inline constexpr FileKind trail_kind = {'S', 'T', 'R', 'A', 'K', 'T', 'R', 'L'};
inline constexpr const char* trail_name = "trail";

// Checks all that it reads. Throws Corrupt, naming the file and the place, or DiskError.
class BackupReader {
 public:
  // Throws WrongFolder if there is no trace of a backup.
  explicit BackupReader(const std::filesystem::path& folder);

  [[nodiscard]] const Manifest& manifest() const { return manifest_; }
  [[nodiscard]] CommitId commit() const { return {manifest_.inventory.commit, epoch_.value_or(0)}; }
  // In format 1 the time is that of the machine that took the backup.
  [[nodiscard]] bool dated_by_server() const { return epoch_.has_value(); }
  [[nodiscard]] const std::vector<UnsavedRevision>& left_out() const { return left_out_; }
  [[nodiscard]] const std::vector<RevisionExpiry>& expiries() const { return expiries_; }
  // Gives the pages of each revision in turn, followed by its record, and then those of the
  // backup's state. For the first of these it gives all that are not empty, and for the others
  // those that replace earlier ones.
  void read_pages(const std::function<void(const PageRecord&)>& each,
                  const std::function<void(const RevisionRecord&)>& reached,
                  const OnProgress& progress) const;
  // They are those of some time after the backup's state.
  void read_owners(const std::function<void(ExtentOwners)>& each) const;
  void read_trail(const std::function<void(const trail::Listing&)>& each) const;

 private:
  Directory folder_;
  Manifest manifest_;
  std::optional<std::uint64_t> epoch_;
  std::vector<SavedRevision> revisions_;
  std::vector<UnsavedRevision> left_out_;
  std::vector<RevisionExpiry> expiries_;
  std::optional<RecordPoint> trail_end_;
  std::optional<RecordPoint> owners_begin_;  // In the manifest.
};

}  // namespace strake::backup
