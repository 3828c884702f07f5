#pragma once
#include <variant>

#include "folder/record_file.hpp"
#include "store/log_excerpt.hpp"

// An archive holds a folder for each history, and in it record files of consecutive commits. Each
// is named after its first commit, and all but the newest are sealed.
namespace strake {

using ArchiveRecord = std::variant<ExtentRecord, WholeCommit>;

struct ArchiveFile {
  std::filesystem::path path;
  CommitNumber after = 0;  // The commit before its first.
  bool unsealed = false;
};

// The histories of which `archive` holds a part.
[[nodiscard]] std::vector<std::uint64_t> archived_histories(const std::filesystem::path& archive);
// Oldest first.
[[nodiscard]] std::vector<ArchiveFile> archived_files(const std::filesystem::path& archive,
                                                      std::uint64_t history);

// Throws Corrupt or DiskError.
class ArchiveFileReader {
 public:
  ArchiveFileReader(const ArchiveFile& file, std::uint64_t history);
  [[nodiscard]] std::optional<ArchiveRecord> next();
  // The last commit that it has given.
  [[nodiscard]] CommitNumber through() const { return through_; }
  [[nodiscard]] RecordPoint end() const { return records_.end(); }

 private:
  RecordReader records_;
  std::uint64_t history_;
  CommitNumber through_;
};

// Throws DiskError, after which it must be made anew.
class ArchiveWriter {
 public:
  // Carries on after the last whole record that is there.
  ArchiveWriter(const std::filesystem::path& archive, std::uint64_t history,
                std::uint64_t file_bytes);

  // The newest commit that it has, unless it is empty.
  [[nodiscard]] std::optional<CommitNumber> through() const { return through_; }
  // Durably adds what it lacks. If commits are missing before the excerpt, it leaves a gap.
  void append(const LogExcerpt& excerpt);

 private:
  void begin_file(CommitNumber after);

  std::filesystem::path folder_;
  std::uint64_t history_;
  std::uint64_t file_bytes_;
  std::optional<CommitNumber> through_;
  CommitNumber file_after_ = 0;
  std::optional<RecordWriter> file_;
};

}  // namespace strake
