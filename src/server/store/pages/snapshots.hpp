#pragma once
#include <atomic>
#include <deque>

#include <boost/container/deque.hpp>

#include "base/containers.hpp"
#include "base/latch.hpp"
#include "store/store.hpp"

struct strake::Snapshot::Pin {
  std::atomic<bool> expired = false;
};

namespace strake::storage {

// The snapshots that were live at one moment. Any that begins afterwards is later than them all.
class LiveStates {
 public:
  explicit LiveStates(std::vector<CommitNumber> ascending) : commits_(std::move(ascending)) {}

  [[nodiscard]] CommitNumber newest() const { return commits_.back(); }
  // The last state that may see a version which is current from `from` until just before `until`.
  [[nodiscard]] std::optional<CommitNumber> last_to_see(CommitNumber from,
                                                        CommitNumber until) const;
  [[nodiscard]] std::optional<CommitNumber> oldest_from(CommitNumber commit) const;

 private:
  std::vector<CommitNumber> commits_;
};

// The live snapshots, and for each the pages that keep an old version for it. Thread-safe.
// Snapshots begin only at the newest state, so what none of them can see is unseen for ever.
class Snapshots : public std::enable_shared_from_this<Snapshots> {
 public:
  // Pins a state that is later than all before it.
  [[nodiscard]] Snapshot pin(CommitNumber commit);

  // Only once a state has been pinned.
  [[nodiscard]] LiveStates live() const;

  // Has `page` turn up in take_released() once `snapshot` has ended.
  void keep(CommitNumber snapshot, PageId page);
  [[nodiscard]] std::vector<PageId> take_released(std::size_t limit);

  // The store's owner no longer regards any state before this one as current.
  void pass_to(CommitNumber commit) { passed_to_ = commit; }
  void note_holders(std::vector<ViewHolder> holders);
  // Ends one of the snapshots that the owner has passed, if there are any: see choose_to_expire().
  bool expire_one();
  // Whether that or take_released() has anything to give.
  [[nodiscard]] bool can_release() const;

 private:
  struct Hold;
  struct Live {
    Snapshot::Pin* pin = nullptr;
    boost::container::deque<PageId>
        pages;  // Never copied as it grows, since a commit may wait for the latch.
  };

  void unpin(CommitNumber commit);
  void release(CommitNumber commit) STRAKE_REQUIRES(latch_);

  std::atomic<CommitNumber> passed_to_ = 0;
  mutable Latch latch_;
  HashMap<CommitNumber, Live> live_ STRAKE_GUARDED_BY(latch_);
  // Its keys, ascending. Copying them is brief, which matters since a commit may wait for it.
  std::vector<CommitNumber> commits_ STRAKE_GUARDED_BY(latch_);
  std::vector<ViewHolder> holders_ STRAKE_GUARDED_BY(latch_);
  std::deque<boost::container::deque<PageId>> released_ STRAKE_GUARDED_BY(latch_);
};

}  // namespace strake::storage
