#pragma once
#include <memory>
#include <variant>

#include "folder/record_file.hpp"
#include "store/log_excerpt.hpp"

// An archive holds a folder for each history, and in it record files of consecutive commits. Each
// is named after its first commit, and all but the newest are sealed. Beside them, the file `end`
// says how far they reach.
namespace strake {

// `commit`, which is the one before this record or the one after, was made in `epoch`. So were the
// later ones, up to the next mark. Format 1 has no marks.
struct EpochMark {
  std::uint64_t epoch = 0;
  CommitNumber commit = 0;
};

// New kinds go last, so that older files keep their meaning.
using ArchiveRecord =
    std::variant<ExtentRecord, WholeCommit, EpochMark, AccountsRecord, EntriesRecord>;

// What a file stores. Each record says whose it is, so no file can pass for another history's.
struct StoredRecord {
  std::uint64_t history = 0;
  ArchiveRecord record;
};

inline constexpr FileKind archive_kind = {'S', 'T', 'R', 'A', 'K', 'L', 'O', 'G'};

// One state of a history. The epoch tells apart timelines that share commit numbers.
struct ArchivedState {
  CommitNumber commit = 0;
  std::optional<std::uint64_t> epoch;  // Format 1 does not say.

  bool operator==(const ArchivedState&) const = default;
  [[nodiscard]] bool contradicts(const ArchivedState& other) const {
    return commit == other.commit && epoch && other.epoch && epoch != other.epoch;
  }
};

// The contents of `end`, which is replaced after each force.
struct ArchiveEnd {
  ArchivedState newest;
  CommitNumber file_after = 0;  // Which file was forced last, and how much of it.
  std::uint64_t forced_bytes = 0;
  // The commit at which the latest gap ends, until there is a backup from beyond it.
  std::optional<CommitNumber> gap_end;

  bool operator==(const ArchiveEnd&) const = default;
};

struct ArchiveFile {
  std::filesystem::path path;
  CommitNumber after = 0;  // The commit before its first.
  bool unsealed = false;
};

[[nodiscard]] std::filesystem::path history_folder(const std::filesystem::path& archive,
                                                   std::uint64_t history);
[[nodiscard]] std::string archive_file_name(CommitNumber first);
// The histories of which `archive` holds a part.
[[nodiscard]] std::vector<std::uint64_t> archived_histories(const std::filesystem::path& archive);
// Oldest first.
[[nodiscard]] std::vector<ArchiveFile> archived_files(const std::filesystem::path& archive,
                                                      std::uint64_t history);

// Nothing if it is missing or damaged.
[[nodiscard]] std::optional<ArchiveEnd> read_archive_end(const std::filesystem::path& archive,
                                                         std::uint64_t history);
void write_archive_end(const std::filesystem::path& archive, std::uint64_t history,
                       const ArchiveEnd& end);

// Throws Corrupt or DiskError.
class ArchiveFileReader {
 public:
  ArchiveFileReader(const ArchiveFile& file, std::uint64_t history);
  [[nodiscard]] std::optional<ArchiveRecord> next();
  // The last commit that it has given, or else the one before the file.
  [[nodiscard]] ArchivedState last() const { return last_; }
  // The epoch of the last mark that it has given.
  [[nodiscard]] std::optional<std::uint64_t> marked() const { return marked_; }
  [[nodiscard]] RecordPoint end() const { return records_.end(); }

 private:
  RecordReader records_;
  std::uint64_t history_;
  ArchivedState last_;
  std::optional<std::uint64_t> marked_;
};

// All that an archive holds of what followed one state. Throws DiskError, or Corrupt for damage,
// a gap, a lost end or another timeline. After that it carries on with the next file.
class ArchiveReader {
 public:
  // Begins with the file that holds `from`, since ids may have been handed out just after that.
  // So the first commits may be earlier ones.
  ArchiveReader(const std::filesystem::path& archive, std::uint64_t history, ArchivedState from);

  [[nodiscard]] std::optional<ArchiveRecord> next();
  // The last commit that it has given, if that is later than `from`.
  [[nodiscard]] CommitNumber through() const { return std::max(last_.commit, from_.commit); }
  [[nodiscard]] std::size_t files_done() const { return opened_ - (file_ ? 1 : 0); }
  [[nodiscard]] std::size_t file_count() const { return files_.size(); }

 private:
  [[nodiscard]] std::optional<ArchiveRecord> next_in_file();
  void open_next_file();
  void check_end() const;

  std::filesystem::path folder_;
  std::uint64_t history_;
  ArchivedState from_;
  std::optional<ArchiveEnd> end_;  // Read first, as a server may be adding to the files.
  std::vector<ArchiveFile> files_;

  std::size_t opened_ = 0;
  std::unique_ptr<ArchiveFileReader> file_;
  ArchivedState last_;
  bool ended_ = false;
};

}  // namespace strake
