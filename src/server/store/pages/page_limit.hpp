#pragma once
#include <map>

#include "base/mutex.hpp"
#include "store/pages/page_builder.hpp"

namespace strake::storage {

// Keeps every page within limits::spilled_page without reading any on the commit path: it adds
// up the most that redo can grow a page, and has the page measured if that comes near the limit.
// Redo that might pass the limit is tried on the page, since it may replace or erase as much.
// A damaged page counts with its lost images, which may be read again.
class PageLimit {
 public:
  // See StoreOptions::importing.
  PageLimit(PageIndex& index, PageBuilder& builder, bool importing);

  [[nodiscard]] Admission check(const PageRedo& redo);
  // Growth counts here from when it is admitted until it has been indexed.
  void admit(const Redo& part);
  void indexed(const PageRedo& redo) { admitted(redo.page) -= redo.growth; }
  void warm(PageId page) { warm_one(admitted(page)); }
  // Makes the trials that check() waits for, which reads the disk. Says whether there were any.
  bool run_trials();

 private:
  // A page, and a hash of some records for it.
  using TrialKey = std::pair<PageId, std::size_t>;
  struct Trial {
    CommitNumber version = 0;  // Of the page that they were tried on.
    std::uint64_t before = 0;
    std::uint64_t after = 0;
    bool whole = true;  // Afterwards.
  };

  [[nodiscard]] std::uint64_t lost_bytes(const PageRedo& redo) const;
  [[nodiscard]] Admission check_by_trial(const PageRedo& redo);
  void forget_trials(const Redo& part);
  // Pages share counters, which can delay a commit but never refuses one.
  [[nodiscard]] std::atomic<std::uint64_t>& admitted(PageId page) {
    return admitted_[page % admitted_.size()];
  }

  PageIndex& index_;
  PageBuilder& builder_;
  const std::uint64_t limit_;
  std::array<std::atomic<std::uint64_t>, 4093> admitted_{};
  Mutex mutex_;
  // So that a slow read keeps only one thread.
  std::set<PageId> on_trial_ STRAKE_GUARDED_BY(mutex_);
  std::map<TrialKey, Buffer> wanted_ STRAKE_GUARDED_BY(mutex_);
  // Until the page's next commit is admitted.
  std::map<TrialKey, Trial> trials_ STRAKE_GUARDED_BY(mutex_);
  std::atomic<bool> has_trials_ = false;
};

}  // namespace strake::storage
