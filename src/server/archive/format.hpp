#pragma once
#include <deque>
#include <variant>

#include "files/record_file.hpp"
#include "protocol/replies.hpp"
#include "store/log/log_excerpt.hpp"
#include "store/log/reassembler.hpp"

// An archive holds a folder for each history, and in it record files of the log's groups. Each has
// consecutive commits, with all their parts, and is named after its first, or after a later commit
// if another folder may have that name. Files may overlap, as when two folders have been put
// together. A file is known by `after`, which is one less than the number in its name.
namespace strake {

using storage::GroupBytes;
using storage::LogExcerpt;

// A commit's trail::Note. Format 1 stored a WholeCommit, which therefore encodes none of this.
struct UnstoredNote {
  struct Nothing {};
  [[nodiscard]] static Nothing encoded() { return {}; }
  [[nodiscard]] static UnstoredNote parse(Nothing /*nothing*/) { return {}; }

  Buffer bytes;
};

struct WholeCommit {
  CommitNumber number = 0;
  std::chrono::system_clock::time_point time;  // When it was written to the log.
  std::vector<Redo> parts;
  UnstoredNote note{};
};

// Names one state among all the copies of a history, since no two runs of a server share an epoch.
struct CommitId {
  CommitNumber number = 0;
  std::uint64_t epoch = 0;  // The one that made the commit. Zero if unknown, as in format 1.

  [[nodiscard]] bool contradicts(const CommitId& other) const {
    return number == other.number && epoch != 0 && other.epoch != 0 && epoch != other.epoch;
  }
};

// Names one state of the accounts among all the copies of a history, since no two copies make a
// change in the same nanosecond.
struct AccountsMark {
  std::uint64_t revision = 0;  // Zero before the first record.
  std::chrono::system_clock::time_point time;

  [[nodiscard]] bool contradicts(const AccountsMark& other) const {
    return revision == other.revision && time != other.time;
  }
};

[[nodiscard]] inline AccountsMark mark_of(const AccountRecord& record) {
  return {record.revision, record.time};
}
[[nodiscard]] inline AccountsMark mark_of(const std::optional<Accounts>& accounts) {
  return accounts ? AccountsMark{accounts->revision, accounts->changed} : AccountsMark{};
}

// What a file says of the one before it.
struct PreviousArchiveFile {
  static constexpr std::uint64_t unchecked = 1;  // No file with a record is so small.
  // Added to the size of a file that an earlier primary wrote, which may yet append to it.
  static constexpr std::uint64_t left_open = std::uint64_t{1} << 63;

  CommitNumber after = 0;
  // Zero if the writer could not read it, and `unchecked` if the end did not describe it either.
  std::uint64_t size = 0;

  [[nodiscard]] bool was_read() const { return size > unchecked; }
  [[nodiscard]] bool was_left_open() const { return size >= left_open; }
  // Of one that was read. Whatever lies past this counts for nothing.
  [[nodiscard]] std::uint64_t sound_bytes() const { return size & ~left_open; }
  [[nodiscard]] bool has_size(std::uint64_t found) const {
    return was_left_open() ? found >= sound_bytes() : found == size;
  }
};

// The first record of a file, except in format 1.
struct ArchiveHeader {
  using Previous = PreviousArchiveFile;

  // Whether this file may follow commit `reached`, for all that its writer knew. A commit of format
  // 1 names no epoch, so only a writer that has read it can tell it from another copy's.
  [[nodiscard]] bool may_follow(CommitId reached) const {
    return reached.number == 0 || reached.epoch != 0 || !previous ||
           previous->size != Previous::unchecked;
  }

  CommitId after;
  std::optional<Previous>
      previous;  // The file that this one continues: with no gap, if it was read.
};

// The commits that follow were made by this epoch.
struct EpochMark {
  std::uint64_t epoch = 0;
};

// Fills a block before a force, so that no later write can tear what has been forced.
struct Padding {
  Buffer zeros;
};

// Keeps a type's number free. A file that has one is damaged.
struct UnusedType {};

// Format 1 has only the first two, for which format 4 has groups. Only format 3 has credentials.
// All the extents and all the accounts come before a file's first commit, so that it needs no file
// before it.
using ArchiveRecord =
    std::variant<ExtentRecord, WholeCommit, ArchiveHeader, EpochMark, std::vector<Extent>,
                 protocol::Credentials, Padding, UnusedType, AccountRecord, GroupBytes>;

// What a file stores. Each record says whose it is, so no file can pass for another history's.
struct StoredRecord {
  std::uint64_t history = 0;
  ArchiveRecord record;
};

// What the files cannot say of themselves: how far they had been forced, themselves or in the tail.
// It is forced after that and before the log is let go, so what they hold beyond it is also in the
// log.
struct ArchiveEnd {
  CommitNumber file_after = 0;  // Of the newest file.
  std::uint64_t file_size = 0;
  CommitId through;
  std::chrono::system_clock::time_point time;  // No other commit had been confirmed by then.
  bool has_released_accounts = false;          // Release 0.2 gave the folder that file.
  AccountsMark accounts;
  // From here on, a power cut may leave the newest file's bytes only in the tail. Format 3 has
  // none.
  std::optional<RecordPoint> forced;
  // A cluster of release 0.5 or earlier confirmed commits without forcing this, so a reader takes
  // all that the tail has. The last of that may not have become durable. A writer leaves it out.
  bool lags = false;
  bool began_empty = false;  // The folder had no files when this was made.
  // `through` and `accounts` are the newest file's own. They are not while it is being rewritten.
  bool is_exact = false;

  [[nodiscard]] bool needs_tail() const { return forced && (lags || forced->offset != file_size); }
  // Whether damage to a file lies in a write that was never known to be forced.
  [[nodiscard]] bool is_torn_write(CommitNumber file, std::uint64_t offset) const;
};

inline constexpr FileKind archive_kind = {'S', 'T', 'R', 'A', 'K', 'L', 'O', 'G'};
// It sorts before the files in any locale, so a copy in that order has all that it speaks of.
inline constexpr const char* archive_end_name = "00000000000000000000.end";

[[nodiscard]] std::string history_folder_name(std::uint64_t history);
[[nodiscard]] std::string archive_file_name(CommitNumber after);
// The name under which a history's folder has its end, or would have it.
[[nodiscard]] std::string end_name_in(const Directory& folder);

// The histories of which `archive` holds a part.
[[nodiscard]] std::vector<std::uint64_t> archived_histories(const Directory& archive);
// The files in a history's folder. Ascending.
[[nodiscard]] std::vector<CommitNumber> archived_files(const Directory& folder);
// Nothing if the file has none that is sound. Throws DiskError.
[[nodiscard]] std::optional<ArchiveHeader> header_of(const Directory& folder, std::uint64_t history,
                                                     CommitNumber after);
// The commit before a file's first.
[[nodiscard]] inline CommitNumber start_of(CommitNumber after,
                                           const std::optional<ArchiveHeader>& header) {
  return header ? header->after.number : after;
}

// Takes a grant into `extents` and says whether it was news. No id that they cover comes back.
bool merge_grant(std::vector<Extent>& extents, const ExtentRecord& record);

// Turns groups into grants, whole commits and changes to the accounts.
class GroupUnpacker {
 public:
  // A group may lie before the last. The groups then repeat from the first part of each transaction
  // that is still to commit. Throws Malformed.
  [[nodiscard]] std::deque<ArchiveRecord> unpack(const GroupBytes& bytes);
  // Saves their memory, for a reader that wants no redo.
  void drop_leading_parts() { keeps_parts_ = false; }

 private:
  storage::Reassembler reassembler_;
  std::uint64_t address_ = 0;  // Of the last.
  bool keeps_parts_ = true;
};

// Reads one file, which need not be sealed. Throws Corrupt or DiskError.
class ArchiveFileReader {
 public:
  ArchiveFileReader(const Directory& folder, std::uint64_t history, CommitNumber after,
                    SpareFrames tail = {});

  [[nodiscard]] const std::optional<ArchiveHeader>& header() const { return header_; }
  void drop_leading_parts() { unpacker_.drop_leading_parts(); }
  void end_at(std::uint64_t size) { records_.end_at(size); }
  // Gives no header, mark or padding, and of a group whatever is news.
  [[nodiscard]] std::optional<ArchiveRecord> next();
  // The last commit that it has given, or else the one before the file.
  [[nodiscard]] CommitId through() const { return through_; }
  // The last record of the accounts that it has given.
  [[nodiscard]] AccountsMark accounts() const { return accounts_; }
  [[nodiscard]] const RecordReader& records() const { return records_; }

 private:
  [[nodiscard]] std::optional<ArchiveRecord> next_stored();
  [[nodiscard]] std::optional<ArchiveRecord> next_unpacked();

  RecordReader records_;
  GroupUnpacker unpacker_;
  std::deque<ArchiveRecord> unpacked_;
  std::uint64_t history_;
  std::optional<ArchiveHeader> header_;
  CommitId through_;
  AccountsMark accounts_;
  std::uint64_t epoch_ = 0;
};

}  // namespace strake
