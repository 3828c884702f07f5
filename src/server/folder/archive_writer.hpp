#pragma once
#include <strake/errors.hpp>

#include "folder/archive.hpp"
#include "store/store.hpp"

namespace strake {

// The database whose log is to be archived.
struct ArchiveSource {
  std::uint64_t history = 0;
  std::vector<Epoch> epochs;
  CommitNumber newest = 0;
  bool archived_before = false;  // Then an empty archive has a gap.
};

// Another server is writing to the archive.
class ArchiveInUse : public Error {
 public:
  using Error::Error;
};

// Adds to one history's folder, which must exist, whichever server wrote there before.
//
// 1. It never adds to an archive that holds a commit which its source lacks.
// 2. Only bytes that `end` counts are taken to be durable. A failed force leaves others readable,
//    yet a later force would pass them by, so they are written again.
// 3. A gap is recorded in `end` before the file that follows it exists.
//
// Throws Error, after which it must be made anew.
class ArchiveWriter {
 public:
  // Carries on after the last whole record that is there.
  ArchiveWriter(std::filesystem::path archive, ArchiveSource source, std::uint64_t file_bytes);

  // For a source that has had more epochs since.
  void set_epochs(std::vector<Epoch> epochs) { source_.epochs = std::move(epochs); }
  // Durably adds what it lacks. If commits are missing before the excerpt, it leaves a gap.
  void append(const LogExcerpt& excerpt);
  // The newest commit that it has.
  [[nodiscard]] CommitNumber through() const { return through_; }

  // The commit at which the latest gap ends, until close_gap() says that a backup is beyond it.
  [[nodiscard]] std::optional<CommitNumber> gap_end() const { return end_.gap_end; }
  void close_gap();

 private:
  void resume(std::span<const ArchiveFile> files);
  void require_in_source(const ArchivedState& state) const;
  [[noreturn]] static void refuse(CommitNumber commit);
  void skip_to(CommitNumber after);
  void begin_file(CommitNumber after);
  void mark_epoch_of(CommitNumber commit);
  void add(ArchiveRecord record);
  void record_end();

  const std::filesystem::path archive_;
  ArchiveSource source_;
  const std::filesystem::path folder_;
  const std::uint64_t file_bytes_;
  const PrivateFile lock_;

  std::optional<ArchiveEnd> recorded_;
  ArchiveEnd end_;
  CommitNumber through_ = 0;
  std::optional<std::uint64_t> through_checksum_;  // Of the last commit that it found there.
  CommitNumber file_after_ = 0;
  std::optional<std::uint64_t> marked_;
  std::optional<RecordWriter> file_;
};

}  // namespace strake
