#pragma once
#include "archive/tail.hpp"
#include "archive/timeline.hpp"
#include "files/slot_file.hpp"
#include "store/store.hpp"

namespace strake {

// What an archive needs to know of its database, besides the log.
struct ArchiveSource {
  std::uint64_t history = 0;
  std::vector<Epoch> epochs;    // The last is the running one.
  std::vector<Extent> extents;  // With every grant up to the end of the excerpt being appended.
  // Where that excerpt begins. Nothing while the log is that of an earlier release.
  std::optional<Accounts> accounts;
  // The last that was begun, in whichever folder. New names come after it, so that files which are
  // put back neither replace new ones nor lie among them.
  std::optional<CommitNumber> newest_file;
  // As LogTail::read_before().
  std::function<void(const LogExcerpt::Entry&, const std::function<void(const GroupBytes&)>&)>
      read_before;
  bool replicated = false;  // So another primary may want the tail.
};

// Carries `accounts` through the excerpt, as far as the last change before the commit that follows
// `commit`.
[[nodiscard]] std::optional<Accounts> accounts_after(CommitNumber commit,
                                                     std::optional<Accounts> accounts,
                                                     const LogExcerpt& excerpt);

// Appends the database's log to the archive, in the folder of one history. Calls throw Error, after
// which the writer must be replaced by a new one.
class ArchiveWriter {
 public:
  // Carries on after the last whole record that is there. All that an earlier writer of this run
  // was given must be in the log by now. Throws ForeignArchive for the log of another copy.
  // `for_backup` lets it pass an end or a newest file that the disk will not give, since a backup
  // needs neither.
  ArchiveWriter(Directory folder, const ArchiveSource& source, std::uint64_t file_bytes,
                bool for_backup = false);
  // Goes on in a new file instead, and reads only what the newest had yet to force. So its time
  // does not depend on that file's size. It needs can_succeed(). The earlier writer may still have
  // that file open, and the tail too if `abandons_tail`, but must be shut out of the end.
  struct Succeeding {
    bool abandons_tail = false;
  };
  ArchiveWriter(Directory folder, const ArchiveSource& source, std::uint64_t file_bytes,
                Succeeding how);
  // Whether the end says enough for that.
  [[nodiscard]] static bool can_succeed(const Directory& folder);

  // Durably adds what it lacks. If commits are missing before the excerpt, it leaves a gap.
  // `await_log` returns once the log has forced the excerpt. Only the tail is written before that.
  void append(const LogExcerpt& excerpt, const std::function<void()>& await_log = [] {});
  // Begins a file, so that `next` and all that follows can be read without any earlier one. Says
  // whether it could, which is once the log has reached what the archive had.
  [[nodiscard]] bool begin_afresh(const LogExcerpt& next);
  // Makes short appends quick from now on, if the disk has room for a tail. This and the next three
  // are for a writer that has a current file.
  void use_tail(std::uint64_t bytes = ArchiveTail::usual_bytes);
  // Keeps room in the tail, by forcing the file on another thread. It waits only if that lags.
  // `all` has it begin that however little is unforced, and force the time of the last append().
  void tidy(bool all = false, std::launch policy = std::launch::async);
  // Forces the file. It removes the tail, unless another primary may want that.
  void close();

  [[nodiscard]] const Directory& folder() const { return folder_; }
  // The newest commit that it has, unless it is empty.
  [[nodiscard]] std::optional<CommitNumber> through() const { return through_; }
  // That of the newest change to the accounts that it has.
  [[nodiscard]] std::uint64_t revision() const { return accounts_.revision; }
  // The file being written, once the log has reached what the archive had.
  [[nodiscard]] std::optional<CommitNumber> current_file() const {
    return current_ ? std::optional(file_after_) : std::nullopt;
  }
  // That, or the one that it will go on from.
  [[nodiscard]] CommitNumber newest_file() const { return file_after_; }
  // How much of the current file a restore cannot take from the tail.
  [[nodiscard]] std::uint64_t forced_bytes() const { return known_forced_; }

 private:
  void read_unforced(const SpareFrames& unread_tail);
  [[nodiscard]] bool resume(CommitNumber after);
  void rewrite_unforced(const PrivateFile& file, CommitNumber after, std::uint64_t size,
                        bool has_commit) const;
  [[nodiscard]] bool resume_or_its_copy(CommitNumber after);
  [[nodiscard]] SpareFrames mend_from_tail(CommitNumber after);
  [[nodiscard]] std::uint64_t end_of_own_commits(const SpareFrames& tail) const;
  void resume_unread(CommitNumber after);
  [[nodiscard]] bool can_be_mended(CommitNumber after) const;
  [[nodiscard]] bool is_whole_and_frozen(CommitNumber after) const;
  void save_damaged(CommitNumber after, std::uint64_t from, const Damage& damage) const;
  [[nodiscard]] CommitId id_of(CommitNumber commit) const;
  // The commit after which the excerpt has news. Nothing while the log repeats, after a restart.
  [[nodiscard]] std::optional<CommitNumber> join(const LogExcerpt& excerpt);
  void require_same_last_commit(const LogExcerpt& excerpt) const;
  [[nodiscard]] bool reaches_accounts(const LogExcerpt& excerpt) const;
  void begin_file(CommitNumber start, const LogExcerpt& excerpt);
  // The most that the excerpt takes there, if it can go by the tail.
  [[nodiscard]] std::optional<std::uint64_t> room_in_tail(const LogExcerpt& excerpt) const;
  // What a reader may have to take from the tail after a power cut.
  [[nodiscard]] std::uint64_t unforced_bytes() const { return file_->end().offset - known_forced_; }
  void add_news(const LogExcerpt& excerpt, CommitNumber start);
  void add(ArchiveRecord record);
  void add_extents();
  void add_accounts(const AccountRecord& record);
  void pad();
  void force_file();
  void require_in_place() const;
  void note_resumed();
  void note_end();
  void force_end();
  void settle();

  Directory folder_;
  const ArchiveSource& source_;
  std::uint64_t file_bytes_;
  SlotFile end_file_;
  ArchiveEnd end_;
  std::uint64_t known_forced_ = 0;  // How far the file is forced, as the end has durably said.

  std::optional<CommitNumber> through_;
  // In format 1, whose commits name no epoch: the checksum of the last.
  std::optional<std::uint64_t> through_checksum_;
  CommitNumber next_file_ = 0;              // No earlier name is free in every folder.
  std::optional<CommitNumber> blank_file_;  // One with nothing in it, which may be written over.

  std::optional<ArchiveTail> tail_;
  bool tried_tail_ = false;
  std::optional<RecordWriter> file_;
  CommitNumber file_after_ = 0;
  CommitNumber file_start_ = 0;    // The commit before its first.
  std::uint64_t passed_size_ = 0;  // What the next header says of a file that was not resumed.
  std::uint64_t mended_to_ = 0;    // From the tail.
  bool resumed_unnoted_ = false;
  bool appendable_ = false;
  bool current_ = false;
  bool following_ = false;  // The file has the log's last group, and all parts that are unfinished.
  std::optional<std::uint64_t> epoch_;  // Both are the last that the file was given.
  AccountsMark accounts_;
};

}  // namespace strake
