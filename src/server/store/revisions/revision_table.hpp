#pragma once
#include <atomic>
#include <deque>

#include "base/containers.hpp"
#include "store/pages/snapshots.hpp"
#include "store/revisions/page_set.hpp"

namespace strake::storage {

// What a checkpoint keeps of the table. The rest is worked out again from the pages' versions.
struct SavedRevisions {
  struct One {
    Serial serial = 0;
    CommitNumber commit = 0;
    RevisionRecord record;
  };
  CommitNumber through = 0;  // The last commit that made or dropped one.
  std::vector<One> revisions;
};

// The revisions, which pages changed after each, and how much they keep. No I/O. Thread-safe.
//
//   named -> dropped -> gone
//
// 1. A revision enters the table before any later commit is indexed.
// 2. A dropped one keeps its pages until its last reader has finished, or the disk is nearly full.
// 3. `revisions_page` itself is no part of any revision.
class RevisionTable {
 public:
  // Zero if there are none. No latch.
  [[nodiscard]] CommitNumber newest() const { return newest_; }
  // Whether a revision sees the page's newest version, which `head` made. No latch.
  [[nodiscard]] bool sees_head(PageId page, CommitNumber head) const {
    const CommitNumber last = newest_;
    return last != 0 && head <= last && page != revisions_page;
  }

  // Takes in a commit to `revisions_page`. One that the table already has is ignored.
  void apply(const PageRedo& redo, CommitNumber commit);
  // Holds a new revision's state as a snapshot too, until all of it has been folded into pages. The
  // cache then keeps the versions that the cleaner must store, each of which would otherwise take a
  // read of the log for every change. Nothing else depends on it, so it may expire.
  void hold_until_folded(Snapshot state);
  void note_folded(CommitNumber through);
  // The version that `from` made, of about `bytes`, was replaced by commit `until`.
  void note_change(PageId page, CommitNumber from, CommitNumber until, std::uint64_t bytes);

  // The commits of the revisions that see such a version.
  [[nodiscard]] SmallVector<CommitNumber, 4> seeing(PageId page, CommitNumber from,
                                                    CommitNumber until) const;
  [[nodiscard]] std::optional<CommitNumber> oldest_from(CommitNumber commit) const;

  // These three are as in Store.
  [[nodiscard]] RevisionList list() const;
  [[nodiscard]] std::optional<OpenRevision> open(const RevisionName& name) const;
  [[nodiscard]] std::optional<std::vector<PageId>> changed_pages(CommitNumber from, CommitNumber to,
                                                                 PageId first,
                                                                 std::size_t most) const;

  // Lets go of the dropped revisions that nobody reads, or of them all, and gives about `count`
  // more of the pages that may have kept an image for one that has gone.
  [[nodiscard]] std::vector<PageId> take_released(bool expire_readers, std::size_t count);

  [[nodiscard]] SavedRevisions save() const;
  void restore(SavedRevisions saved);  // Before any call but this one.

 private:
  struct Revision {
    Serial serial = 0;
    RevisionRecord record;
    bool dropped = false;
    PageSet changed;  // After it, and no later than the next one.
    std::shared_ptr<Snapshot::Pin> pin = std::make_shared<Snapshot::Pin>();
  };
  using Revisions = std::map<CommitNumber, Revision>;
  // The first and the last revision that see a version.
  using Sharers = std::pair<CommitNumber, CommitNumber>;

  Revisions::iterator remove(Revisions::iterator revision) STRAKE_REQUIRES(latch_);
  void note_newest() STRAKE_REQUIRES(latch_);

  mutable Latch latch_;
  Revisions revisions_ STRAKE_GUARDED_BY(latch_);
  std::map<Sharers, std::uint64_t> bytes_ STRAKE_GUARDED_BY(latch_);
  std::deque<PageSet> released_ STRAKE_GUARDED_BY(latch_);
  std::vector<Snapshot> unfolded_ STRAKE_GUARDED_BY(latch_);
  CommitNumber through_ STRAKE_GUARDED_BY(latch_) = 0;
  std::size_t dropped_ STRAKE_GUARDED_BY(latch_) = 0;
  std::atomic<CommitNumber> newest_ = 0;
};

}  // namespace strake::storage
