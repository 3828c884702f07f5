#pragma once
#include "backup/format.hpp"
#include "store/trail/trail.hpp"

namespace strake::backup {

// Gives a restored database the trail of the history that it comes from: the backup's, and then the
// entries of the archive's records. Calls throw Corrupt, DiskError or StorageFull.
class RestoredTrail {
 public:
  explicit RestoredTrail(Disk& disk) : disk_(disk), trail_(disk, {}) {}

  // Comes first. It leaves out what came after the backup's accounts, which have that `revision`.
  // Gives the events of the changes to them that came after the backup's commit.
  [[nodiscard]] std::vector<std::string> copy(const BackupReader& backup, std::uint64_t revision);
  void take(const ExtentRecord& record) { owners_.note_extent(record.index, record.extent); }
  void take(const ExtentOwners& saved) { owners_.restore(saved); }
  void take(const WholeCommit& commit);
  void take(const AccountRecord& record) { trail_.add(record); }
  // In place of take(), for a whole set that stands for changes which the archive lacks.
  void skip_to(TrailPosition position) { trail_.continue_at(position); }
  // The restored database's own entries will follow this position.
  void finish(TrailPosition begins);

 private:
  void save();

  Disk& disk_;
  trail::Trail trail_;
  storage::PageOwners owners_;  // As of the last commit taken. The database's own lag behind.
  std::size_t unsaved_ = 0;     // Entries.
};

}  // namespace strake::backup
