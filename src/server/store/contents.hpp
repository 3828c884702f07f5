#pragma once
#include "store/backlog.hpp"
#include "store/log/reassembler.hpp"
#include "store/pages/page_builder.hpp"
#include "store/pages/page_limit.hpp"
#include "store/scrub.hpp"
#include "store/state/ledger.hpp"
#include "store/state/root.hpp"

namespace strake::storage {

// What the forced log amounts to. Groups are applied the same way during recovery and after it,
// by one thread at a time; the parts are thread-safe.
class Contents {
 public:
  // Empty until the checkpoint is loaded into it.
  Contents(Disk& disk, const Root& root, const Segments& segments, std::uint64_t memory_bytes);

  // Throws Malformed if commit numbers skip. `serving` is false during recovery.
  void apply(Group group, bool serving);
  [[nodiscard]] CommitNumber last_commit() const { return last_commit_; }
  // Lets readers see all that has been applied.
  Snapshot publish();
  [[nodiscard]] Snapshot newest() const;
  // Of the pages, their table and the unfolded changes.
  [[nodiscard]] std::uint64_t memory() const;
  // What snapshots keep, in memory and on disk.
  [[nodiscard]] std::uint64_t old_version_bytes() const;
  // What the newest state takes in the page file.
  [[nodiscard]] std::uint64_t live_bytes() const;
  // What a change to the page would leave there for revisions.
  [[nodiscard]] std::uint64_t kept_by_changing(PageId page) const;

  const std::shared_ptr<Snapshots> snapshots = std::make_shared<Snapshots>();
  PageFile file;
  KeptLog kept_log;
  RevisionTable revisions;
  KeptImages kept_images{revisions};
  PageIndex index;
  PageBuilder builder;
  Ledger ledger;
  Backlog backlog;
  PageLimit page_limit;
  Scrub scrub{*this};

 private:
  void commit(const Reassembled& whole, Backlog::Entry& entry, bool serving);
  void note_for_revisions(const PageRedo& redo, CommitNumber commit, Backlog::Entry& entry);

  const std::uint64_t memory_bytes_;
  bool tail_fits_ = true;
  Reassembler reassembler_;
  CommitNumber last_commit_;
  mutable Latch latch_;  // Guards `newest_` from all but the thread that applies groups.
  std::optional<Snapshot> newest_;
};

}  // namespace strake::storage
