#pragma once
#include <atomic>
#include <deque>
#include <set>

#include "base/mutex.hpp"
#include "store/log/records.hpp"
#include "store/pages/page_version.hpp"
#include "store/reclaimer.hpp"

namespace strake::storage {

// Where recovery may begin: base images hold every commit up to `commit`, and all of every later
// one lies after `resume`.
struct ReplayPoint {
  CommitNumber commit = 0;
  LogPoint resume;
};

// The cleaner's work queue: changes that are in the log but not yet folded into page images, oldest
// first. Its front is where recovery would have to begin. It keeps their redo in memory, and then
// retires that. No I/O. Thread-safe.
class Backlog {
 public:
  using Change = PageChange;
  // What one group adds.
  struct Entry {
    ReplayPoint after;
    std::vector<Change> changes;
    std::vector<Buffer> redo;        // All the memory that has the redo of those.
    std::uint64_t weight = 0;        // The memory that it takes: its log, and the index to that.
    std::uint64_t growth = 0;        // The most that it adds to the live pages.
    std::uint64_t large_weight = 0;  // The part of `weight` that is large commits.
    std::uint64_t left_behind = 0;   // For revisions. It counts as growth.
    std::uint64_t dirtied = 0;       // The size of the pages that had no other unfolded change.
  };
  struct Batch {
    std::uint64_t first = 0;
    std::vector<Change> changes;
  };

  Backlog(const ReplayPoint& cleaned, Reclaimer& reclaimer)
      : reclaimer_(reclaimer), cleaned_(cleaned), cleaned_commit_(cleaned.commit) {}

  void add(Entry entry);
  // Several batches may be out at once. Each must be handed back, cleaned or not.
  [[nodiscard]] std::optional<Batch> take(std::size_t limit);
  void hand_back(const Batch& batch, bool cleaned);
  // Up to `limit` changes that are not yet cleaned, from a position on. They are not taken.
  [[nodiscard]] Batch peek(std::uint64_t from, std::size_t limit) const;

  // The least steady rate of folding that keeps the weight under `most`, in bytes of images for
  // each byte that is added. Folding an entry takes an image of each page that it dirtied.
  [[nodiscard]] double rate_to_stay_under(std::uint64_t most) const;

  [[nodiscard]] ReplayPoint cleaned() const;
  // Its commit, with no mutex. The redo of later ones has not been retired.
  [[nodiscard]] CommitNumber cleaned_commit() const { return cleaned_commit_; }
  // With the memory that a stalled reader keeps, so that commits slow down instead of adding to it.
  [[nodiscard]] std::uint64_t weight() const { return weight_ + reclaimer_.overdue_bytes(); }
  [[nodiscard]] std::uint64_t growth() const { return growth_; }
  [[nodiscard]] std::uint64_t large_weight() const { return large_weight_; }
  // Of all that was ever added.
  [[nodiscard]] std::uint64_t total_weight() const { return total_weight_; }

 private:
  struct Mark {
    ReplayPoint after;
    std::uint64_t end = 0;  // Positions count the changes ever added.
    std::uint64_t weight = 0;
    std::uint64_t growth = 0;
    std::uint64_t large_weight = 0;
    std::vector<Buffer> redo;
    // Of all that was added up to here.
    std::uint64_t total_weight = 0;
    std::uint64_t total_dirtied = 0;
  };

  void advance() STRAKE_REQUIRES(mutex_);

  Reclaimer& reclaimer_;
  mutable Mutex mutex_;
  std::deque<Change> changes_ STRAKE_GUARDED_BY(mutex_);
  std::deque<Mark> marks_ STRAKE_GUARDED_BY(mutex_);
  std::uint64_t front_ STRAKE_GUARDED_BY(mutex_) = 0;  // The position of changes_.front().
  std::uint64_t next_ STRAKE_GUARDED_BY(mutex_) = 0;   // Where the next batch begins.
  std::multiset<std::uint64_t> batches_out_ STRAKE_GUARDED_BY(mutex_);
  std::uint64_t total_dirtied_ STRAKE_GUARDED_BY(mutex_) = 0;
  std::uint64_t dirtied_by_cleaned_ STRAKE_GUARDED_BY(mutex_) = 0;
  ReplayPoint cleaned_ STRAKE_GUARDED_BY(mutex_);
  std::atomic<CommitNumber> cleaned_commit_;
  std::atomic<std::uint64_t> weight_ = 0;
  std::atomic<std::uint64_t> growth_ = 0;
  std::atomic<std::uint64_t> large_weight_ = 0;
  std::atomic<std::uint64_t> total_weight_ = 0;
};

}  // namespace strake::storage
