#pragma once
#include "base/mutex.hpp"
#include "store/log/reassembler.hpp"
#include "store/pages/page_limit.hpp"
#include "store/state/backlog.hpp"
#include "store/state/indexer.hpp"
#include "store/state/ledger.hpp"
#include "store/state/recent_redo.hpp"
#include "store/state/root.hpp"
#include "store/trail/trail.hpp"

namespace strake::storage {

// The in-memory state that results from applying the log: the page index, snapshots, the ledger and
// the backlog. Recovery and normal running apply groups in the same way, one thread at a time. The
// parts are thread-safe.
class Contents {
 public:
  // Empty until the checkpoint is loaded into it.
  Contents(Disk& disk, const Root& root, const Segments& segments, const StoreOptions& options);

  // Throws Malformed if commit numbers skip. `serving` keeps hot pages built. A group from another
  // server's log was not `admitted` here.
  void apply(Group& group, bool serving, bool admitted = true);
  [[nodiscard]] CommitNumber last_commit() const { return last_commit_; }
  // Lets readers see all that has been applied.
  Snapshot publish();
  [[nodiscard]] Snapshot newest() const;
  // The leading parts of transactions that have yet to commit. They then join the backlog.
  [[nodiscard]] std::uint64_t unfinished_bytes() const { return unfinished_bytes_; }
  // Whether a commit is large, given the size of all its parts but the last.
  [[nodiscard]] bool is_large(std::uint64_t leading_bytes) const {
    return leading_bytes > small_commit_bytes_;
  }
  // The most that all admitted and unfolded redo adds to the live pages.
  [[nodiscard]] std::uint64_t promised_growth() const {
    // First, as apply() releases it last.
    const std::uint64_t admitted = admitted_growth + index.revisions().promised_bytes();
    return admitted + backlog.growth();
  }
  // What snapshots keep, in memory and on disk.
  [[nodiscard]] std::uint64_t old_version_bytes() const;

  const std::shared_ptr<Snapshots> snapshots = std::make_shared<Snapshots>();
  Reclaimer reclaimer;
  PageFile file;
  SecondCopy second_copy;
  KeptLog kept_log;
  PageIndex index;
  PageBuilder builder;
  Ledger ledger;
  trail::Trail trail;
  Backlog backlog;
  RecentRedo recent_redo;
  PageLimit page_limit;
  // The leading parts of small commits, from when they are admitted until they join the backlog.
  std::atomic<std::uint64_t> small_leading_bytes = 0;
  // The most that commits add to the pages, for just as long.
  std::atomic<std::uint64_t> admitted_growth = 0;

 private:
  // `newest_` without the mutex, for the one thread that changes it.
  [[nodiscard]] const std::optional<Snapshot>& published() const STRAKE_UNCHECKED {
    return newest_;
  }
  void commit(const Reassembled& whole, trail::WallTime time, Backlog::Entry& entry, bool serving,
              bool admitted);

  const std::uint64_t small_commit_bytes_;
  Reassembler reassembler_;
  Indexer indexer_{index, builder, page_limit};
  CommitNumber last_commit_;
  std::atomic<std::uint64_t> unfinished_bytes_ = 0;
  mutable Mutex mutex_;
  std::optional<Snapshot> newest_ STRAKE_GUARDED_BY(mutex_);
};

}  // namespace strake::storage
