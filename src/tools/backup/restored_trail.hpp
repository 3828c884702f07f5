#pragma once
#include "backup/format.hpp"
#include "store/trail/trail.hpp"

namespace strake::backup {

// Gives a restored database the trail of the history that it comes from: the backup's, and then the
// entries of the archive's records. That may be far more than the server kept, so the oldest give
// way if the disk is short of room. Calls throw Corrupt, DiskError or StorageFull.
class RestoredTrail {
 public:
  explicit RestoredTrail(Disk& disk) : disk_(disk), trail_(disk, {.write_bytes = block_size}) {}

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
  // Says so if any entries have given way.
  [[nodiscard]] std::optional<std::string> warning() const;

 private:
  // Of entries or pages, which are on their way to the disk.
  void note_written(std::size_t bytes);
  void save();
  void trim_to(std::uint64_t bytes);

  Disk& disk_;
  trail::Trail trail_;
  storage::PageOwners owners_;  // As of the last commit taken. The database's own lag behind.
  std::size_t unsaved_ = 0;     // Bytes.
  bool has_trimmed_ = false;
};

}  // namespace strake::backup
