#pragma once
#include "archive/mark.hpp"
#include "model/lineage.hpp"
#include "store/store.hpp"

namespace strake::backup {

// Reads one history's files as one log. Throws Corrupt, naming what is missing or damaged, or
// DiskError.
class ArchiveReader {
 public:
  // Takes a record, and says whether to go on.
  using Visit = std::function<bool(const ArchiveRecord&)>;

  // Nothing if the archive has no trace of that history.
  [[nodiscard]] static std::optional<ArchiveReader> open(const std::filesystem::path& archive,
                                                         std::uint64_t history);

  // Reads every byte, and returns the commit before the first file and the last commit.
  [[nodiscard]] std::pair<CommitNumber, CommitNumber> verify(const OnProgress& progress) const;
  // Gives each commit after `from` once, in order, with the records among and just before them.
  // Unless it is stopped, it ends at the archive's true end.
  void read(CommitId from, const Visit& visit, const OnProgress& progress) const;
  // Gives whatever commits can be read from `from` on, ascending, past any gap or damage.
  void skim(CommitNumber from, const std::function<void(const WholeCommit&)>& each) const;

  // Why there may have been confirmed commits after `reached`, where a reading has ended.
  [[nodiscard]] std::optional<std::string> shortfall(CommitNumber reached) const;
  // Release 0.1 did not.
  [[nodiscard]] bool records_its_end() const { return has_end_file_; }

  struct DatedCommit {
    CommitNumber number = 0;
    std::chrono::system_clock::time_point time;
  };
  // The newest. If no file has it any longer, its time is the last that the archive vouches for.
  [[nodiscard]] std::optional<DatedCommit> last_commit() const;
  // The one that made commit 1, if a file has that.
  [[nodiscard]] std::optional<std::uint64_t> first_epoch() const;

  // The first whole set of accounts that can be read.
  [[nodiscard]] std::optional<ArchiveRecord> first_accounts() const;
  // The last whole set and the changes after it, past any damage. Adds to `doubts` why there may be
  // others.
  [[nodiscard]] std::vector<ArchiveRecord> last_accounts(std::vector<std::string>& doubts) const;

  // Gives every change to the accounts that can be read, and whole sets between, in order. Adds to
  // `doubts` why there may be others.
  void read_accounts(const std::function<void(const AccountRecord&)>& each,
                     std::vector<std::string>& doubts) const;

  // The commands of release 0.2 wrote their changes to a file of its own, and not to the log.
  [[nodiscard]] std::optional<protocol::Credentials> released_accounts() const;
  [[nodiscard]] std::string released_accounts_path() const;
  // Whether one of them had begun a change which that file may lack.
  [[nodiscard]] bool has_unfinished_change() const;

  [[nodiscard]] std::uint64_t history() const { return history_; }
  [[nodiscard]] const std::optional<ArchiveEnd>& end() const { return end_; }
  // How far the mark showed the database to have gone, when this was opened.
  [[nodiscard]] Position marked() const {
    return {.history = history_,
            .commit = std::max(mark_.commit, mark_.feared),
            .accounts_revision = mark_.revision};
  }

 private:
  enum class Tolerate : std::uint8_t { nothing, damage_that_loses_nothing };

  ArchiveReader(Directory folder, std::uint64_t history);
  void salvage_tail();
  [[nodiscard]] bool may_end_later() const;
  [[nodiscard]] static std::span<const CommitNumber> files_from(
      CommitNumber commit, std::span<const CommitNumber> among);
  [[nodiscard]] std::span<const CommitNumber> files_after(
      CommitNumber commit, std::span<const CommitNumber> among) const;
  void walk(std::span<const CommitNumber> files, CommitId& reached, Tolerate tolerate,
            const Visit& visit, const OnProgress& progress) const;
  // Gives the file's records of accounts, for as long as `visit` says to go on.
  void salvage_accounts(CommitNumber file, const Visit& visit,
                        std::vector<std::string>& doubts) const;
  [[nodiscard]] std::optional<ArchiveHeader> header(CommitNumber file) const;
  // How much of the file counts, by the header of the next.
  [[nodiscard]] std::uint64_t counted_bytes(CommitNumber file) const;
  [[nodiscard]] ArchiveFileReader open_file(CommitNumber file) const;
  [[nodiscard]] SpareFrames tail_of(CommitNumber file) const;
  [[nodiscard]] bool is_torn_write(CommitNumber file, std::uint64_t offset) const;
  [[nodiscard]] bool is_torn(std::span<const CommitNumber> files,
                             const std::optional<ArchiveFileReader>& reader, CommitNumber reached,
                             const Damage& damage) const;
  [[nodiscard]] bool is_unborn(CommitNumber file, const std::optional<ArchiveHeader>& own,
                               CommitNumber reached) const;
  [[nodiscard]] bool was_passed_blank(std::span<const CommitNumber> files,
                                      CommitNumber reached) const;
  [[nodiscard]] bool one_stands_alone(std::span<const CommitNumber> files,
                                      CommitNumber reached) const;
  void report_gap_after_unread(std::span<const CommitNumber> files, CommitNumber reached,
                               const Damage& damage) const;
  [[noreturn]] void report_gap(std::span<const CommitNumber> files, CommitNumber after,
                               CommitNumber through) const;
  // `last` has read the newest file, unless that was torn before its first record.
  void check_end(const ArchiveFileReader* last, CommitId reached) const;
  [[nodiscard]] bool lacks_a_later_file() const;
  void require_last_change(std::uint64_t revision) const;
  void require_end_file(CommitNumber reached) const;
  [[nodiscard]] std::string path_of(CommitNumber file) const;

  Directory folder_;
  std::uint64_t history_;
  ArchiveMark mark_;
  std::exception_ptr mark_error_;
  bool end_is_doubtful_ = false;
  std::optional<ArchiveEnd> end_;  // Read before the files are listed, as a server may be adding.
  SpareFrames tail_;
  std::optional<CommitNumber> last_certain_;  // If the tail was salvaged: the last in a file.
  bool has_end_file_ = false;
  bool began_empty_ = false;
  std::optional<std::string> end_error_;  // Why the disk would not give that file.
  std::vector<CommitNumber> files_;
};

}  // namespace strake::backup
