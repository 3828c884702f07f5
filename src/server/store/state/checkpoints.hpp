#pragma once
#include "store/log/writer.hpp"
#include "store/revisions/revision_journal.hpp"
#include "store/state/journal.hpp"

namespace strake::storage {

class Contents;

// Loads and writes checkpoints: the page table, the revisions and the ledger, as of no earlier than
// a point in the log. Commits and cleaning go on during one, which is safe because
//
// 1. the page table names only durable images, and the ledger holds only durable records;
// 2. a row says which commits its image holds, so replay applies each change once;
// 3. a slab is freed only by a checkpoint that began after its last image was released.
//
// One thread at a time may write; any may call root() and pause().
class Checkpoints {
 public:
  Checkpoints(Disk& disk, const Root& root, Contents& contents);

  // Fills the page table, the page file's accounts and the ledger. Returns the newest commit
  // that has left a trace in them. Throws Corrupt.
  [[nodiscard]] CommitNumber load();
  // Makes sure of the root that was loaded, and removes what a crash left outside of it.
  void confirm();
  // The pages must already be clean up to `replay`. Fails if the disk has no room.
  [[nodiscard]] bool write(const ReplayPoint& replay, const LogWriter& log,
                           std::size_t receipts_per_file);

  // Asks for a checkpoint that needs nothing of the present journal.
  void want_whole() { whole_wanted_ = true; }
  [[nodiscard]] bool whole_wanted() const { return whole_wanted_; }
  [[nodiscard]] Root root() const;
  // While the result lives, checkpoints are put off unless the disk is short of room.
  [[nodiscard]] std::shared_ptr<void> pause() const { return pause_; }
  [[nodiscard]] bool paused() const { return pause_.use_count() > 1; }

 private:
  void load_pages(Bytes runs);
  void gather_changes();
  // Both advance `root`, and fail if the disk has no room.
  [[nodiscard]] bool write_whole(Root& root);
  [[nodiscard]] bool write_changes(Root& root);
  void add_pages(JournalWriter& journal, std::span<const PageRun> runs);
  [[nodiscard]] bool finish(JournalWriter& journal, Root& root, CommitNumber receipts_after,
                            std::size_t first_epoch);

  Disk& disk_;
  PageIndex& index_;
  PageFile& file_;
  Ledger& ledger_;
  RevisionJournal revisions_;
  mutable std::mutex mutex_;
  Root root_;
  const std::shared_ptr<void> pause_ = std::make_shared<bool>();

  // What the journal lacks. It stays here if a checkpoint fails.
  std::vector<PageId> changed_pages_;
  std::map<ExtentIndex, Extent> changed_extents_;
  std::vector<Slabs::Index> dead_slabs_;
  CommitNumber receipts_through_ = 0;
  std::size_t epochs_ = 0;
  AccountsRecord accounts_;  // As the journal has them.
  std::uint64_t entries_through_ = 0;

  bool whole_wanted_ = false;
  std::uint64_t whole_bytes_ = 0;  // About the size of the journal's first checkpoint.
};

}  // namespace strake::storage
