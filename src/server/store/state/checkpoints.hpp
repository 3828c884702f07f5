#pragma once
#include "base/mutex.hpp"
#include "store/log/writer.hpp"
#include "store/state/journal.hpp"

namespace strake::storage {

// Loads and writes checkpoints: the page table and the ledger, as of no earlier than a point in
// the log. Commits and cleaning go on during one, which is safe because
//
// 1. the page table names only durable images, and the ledger holds only forced records;
// 2. a row says which commits its image holds, so replay applies each change once;
// 3. a slab is freed only by a checkpoint that began after its last image was released;
// 4. the extents whose owners it will have are chosen before it lists the extents themselves.
//
// The journal and a spare file each keep room for a whole checkpoint. So on a full disk the two
// take turns, and there is always room for the checkpoint that frees log and slabs.
//
// A whole checkpoint of a large table is a gigabyte. So its rows are drafted into the spare ahead
// of time, a few at a time, while checkpoints of changes go on in the journal. The checkpoint that
// completes the draft adds the rows that have changed since it began.
//
// One thread at a time may draft, write or reserve; any may call the const functions.
class Checkpoints {
 public:
  Checkpoints(Disk& disk, Root root, PageIndex& index, PageFile& file, Ledger& ledger);

  // Fills the page table, the page file's accounts and the ledger. Returns the newest commit
  // that has left a trace in them. Throws Corrupt.
  [[nodiscard]] CommitNumber load();
  // Makes sure of the root that was loaded, with what recovery adds to it, and removes what a crash
  // left outside of it.
  void confirm(std::uint64_t log_end, bool parts_marked, bool member);
  // Notes in the root how far the log is forced, and the scrub has come. It needs no room.
  void record_log_end(std::uint64_t log_end, std::uint64_t followed);
  // From any thread. The next root has it.
  void note_scrub(ScrubPoint point);
  // Durably replaces the root.
  void publish(Root next);
  // The pages must already be clean up to `replay`. Fails if the disk has no room.
  [[nodiscard]] bool write(const ReplayPoint& replay, const LogWriter& log,
                           std::size_t receipts_per_file);

  // Adds that many extents' rows to the draft. It begins one if a large journal is nearly
  // overgrown, or has reached `most_age`. Says whether it did anything.
  bool draft(std::size_t extents, Duration most_age);
  // Whether only write() is needed to complete it.
  [[nodiscard]] bool draft_is_ready() { return draft_ && draft_->left.empty(); }
  // From any thread. The next checkpoint is due, and replaces the journal if there is room.
  void note_damage() { damaged_ = true; }
  [[nodiscard]] bool is_damaged() const { return damaged_; }
  // How long ago the journal was last read or written whole.
  [[nodiscard]] Duration age() { return disk_.steady_now() - whole_at_; }

  // Grows both files to `bytes`, or says that there is no room.
  bool reserve(std::uint64_t bytes);
  // Gives the journal alone room for this much more than it holds, if the disk has that.
  void reserve_for_changes(std::uint64_t bytes);

  // Moves both files to `log` or to `state`, with at least `bytes` each from `make`. Says
  // whether it gained anything.
  bool move(bool relocate, std::uint64_t bytes, const RoomMaker& make, const LogWriter& log);
  // Moves at least `least` bytes of receipts out of the journal, into a relocated file of up to
  // `most`.
  bool relocate_receipts(std::uint64_t least, std::uint64_t most, const RoomMaker& make,
                         const LogWriter& log);

  [[nodiscard]] Root root() const;
  // How many of Damage::mends() would outlast a restart.
  [[nodiscard]] std::uint64_t saved_mends() const { return saved_mends_; }
  // Whether the journal lies in the log's folder.
  [[nodiscard]] bool is_in_log_folder() const { return is_in_log_folder_; }
  // On the journal's disk.
  [[nodiscard]] std::uint64_t free_bytes() const;
  // The size of the smaller file, once reserve() has been called.
  [[nodiscard]] std::uint64_t room() const { return room_; }
  // What the journal's file has left, as of then too.
  [[nodiscard]] std::uint64_t room_for_changes() const {
    return excess(journal_size_, root().journal_bytes);
  }
  // The most that a whole checkpoint would take now.
  [[nodiscard]] std::uint64_t whole_size() const;
  // What a page of an extent that has no rows yet adds to that.
  static constexpr std::uint64_t extent_bytes = sizeof(PageRun) + extent_pages * sizeof(PageRow);

 private:
  // The next journal, until it is whole.
  struct Draft {
    std::unique_ptr<File> file;
    JournalWriter journal;
    std::deque<ExtentIndex> left;  // Of those that had rows when it began.
    std::vector<PageId> changed;   // Since then.
  };

  [[nodiscard]] std::unique_ptr<Draft> begin_draft(std::unique_ptr<File> file) const;
  void add_extents(Draft& draft, std::size_t most);
  // Whether the journal has grown by more than this many eighths.
  [[nodiscard]] bool has_grown(std::uint64_t eighths) const;
  [[nodiscard]] ScrubPoint scrub() const;
  void load_pages(Bytes runs);
  [[nodiscard]] std::string journal_file() const;
  [[nodiscard]] bool write_either(const ReplayPoint& replay, const LogWriter& log,
                                  bool whole_first);
  void gather_changes();
  // Both advance `root`, and fail if the disk has no room.
  [[nodiscard]] bool write_whole(Root& root, const ReplayPoint& replay);
  [[nodiscard]] bool write_whole_from(std::unique_ptr<Draft> draft, Root& root,
                                      const ReplayPoint& replay);
  [[nodiscard]] bool write_changes(Root& root, const ReplayPoint& replay);
  void add_pages(JournalWriter& journal, std::span<const PageRun> runs);
  // Returns how many changes of owners the journal then has.
  [[nodiscard]] std::uint64_t add_extents_and_owners(JournalWriter& journal, bool whole);
  [[nodiscard]] bool finish(JournalWriter& journal, Root& root, CommitNumber receipts_after,
                            std::size_t first_epoch);

  Disk& disk_;
  PageIndex& index_;
  PageFile& file_;
  Ledger& ledger_;
  mutable Mutex mutex_;
  ScrubPoint scrub_ STRAKE_GUARDED_BY(mutex_);
  Root root_ STRAKE_GUARDED_BY(mutex_);

  // What the journal lacks. It stays here if a checkpoint fails.
  std::vector<PageId> changed_pages_;
  std::map<ExtentIndex, Extent> changed_extents_;
  std::vector<Slabs::Index> dead_slabs_;
  CommitNumber receipts_through_ = 0;
  CommitNumber revisions_through_ = 0;
  std::uint64_t owners_through_ = 0;
  std::size_t epochs_ = 0;
  std::uint64_t gathered_mends_ = 0;

  std::atomic<std::uint64_t> saved_mends_ = 0;
  std::atomic<bool> damaged_ = false;
  std::atomic<bool> is_in_log_folder_ = false;
  std::atomic<std::uint64_t> room_ = 0;
  std::atomic<std::uint64_t> journal_size_ = 0;
  std::uint64_t whole_bytes_ = 0;  // About the size of the journal's first checkpoint.
  Time whole_at_ = disk_.steady_now();
  std::unique_ptr<Draft> draft_;
  bool drafted_ = false;  // A draft that has come to nothing would do so again.
};

}  // namespace strake::storage
