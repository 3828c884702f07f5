#pragma once
#include <atomic>
#include <deque>
#include <set>

#include "base/latch.hpp"
#include "base/time.hpp"
#include "store/log/records.hpp"

namespace strake::storage {

// Where recovery may begin: base images hold every commit up to `commit`, and all of every later
// one lies after `resume`.
struct ReplayPoint {
  CommitNumber commit = 0;
  LogPoint resume;
};

// The durable changes that the cleaner has yet to pass, oldest first. The absorber passes them much
// sooner. No I/O. Thread-safe.
class Backlog {
 public:
  // The memory that a change takes, here and in its page's chain, until it is folded.
  static constexpr std::uint64_t change_overhead = 64;

  struct Change {
    PageId page = 0;
    CommitNumber commit = 0;
  };
  // What one group adds.
  struct Entry {
    ReplayPoint after;
    std::vector<Change> changes;
    std::vector<PageId> crowded;  // To be absorbed at once.
    std::uint64_t log_bytes = 0;
    std::uint64_t growth = 0;  // The most that it adds to the live pages.
    bool held = true;          // Whether its log is in memory.
    Time visible_at;
  };
  struct Batch {
    std::uint64_t first = 0;
    std::vector<Change> changes;
  };

  explicit Backlog(const ReplayPoint& cleaned) : cleaned_(cleaned) {}

  void add(const Entry& entry);
  // The pages to absorb next: crowded ones, then those of the changes that were visible by `time`.
  [[nodiscard]] std::vector<PageId> take_unabsorbed(std::size_t limit, Time time);
  [[nodiscard]] std::uint64_t unabsorbed_changes() const;
  // Several batches may be out at once. Each must be handed back, cleaned or not.
  [[nodiscard]] std::optional<Batch> take(std::size_t limit);
  void hand_back(const Batch& batch, bool cleaned);
  // Has a page folded ahead of its turn.
  void hurry(PageId page);
  [[nodiscard]] std::vector<PageId> take_hurried(std::size_t limit);

  [[nodiscard]] ReplayPoint cleaned() const;
  // Of the log that is in memory until it is absorbed.
  [[nodiscard]] std::uint64_t unabsorbed_bytes() const { return unabsorbed_bytes_; }
  // Its log and the overhead of its changes, which is the work of a start.
  [[nodiscard]] std::uint64_t weight() const { return weight_; }
  // The same, without the log that has been absorbed.
  [[nodiscard]] std::uint64_t memory() const { return overhead_ + unabsorbed_bytes_; }
  [[nodiscard]] std::uint64_t growth() const { return growth_; }
  // Of all that was ever added.
  [[nodiscard]] std::uint64_t total_weight() const { return total_weight_; }

 private:
  struct Mark {
    ReplayPoint after;
    std::uint64_t end = 0;  // Positions count the changes ever added.
    std::uint64_t log_bytes = 0;
    std::uint64_t overhead = 0;
    std::uint64_t growth = 0;
    bool held = false;
    Time visible_at;
  };

  [[nodiscard]] std::vector<Change> changes_from(std::uint64_t position, std::size_t limit) const
      STRAKE_REQUIRES(latch_);
  void advance() STRAKE_REQUIRES(latch_);

  mutable Latch latch_;
  std::deque<Change> changes_ STRAKE_GUARDED_BY(latch_);
  std::deque<Mark> marks_ STRAKE_GUARDED_BY(latch_);
  std::size_t absorbed_marks_ STRAKE_GUARDED_BY(latch_) = 0;
  // Positions: of changes_.front(), and of the next change to fold and to absorb.
  std::uint64_t front_ STRAKE_GUARDED_BY(latch_) = 0;
  std::uint64_t next_ STRAKE_GUARDED_BY(latch_) = 0;
  std::uint64_t absorbed_ STRAKE_GUARDED_BY(latch_) = 0;
  std::multiset<std::uint64_t> batches_out_ STRAKE_GUARDED_BY(latch_);
  std::set<PageId> crowded_ STRAKE_GUARDED_BY(latch_);
  std::set<PageId> hurried_ STRAKE_GUARDED_BY(latch_);
  ReplayPoint cleaned_ STRAKE_GUARDED_BY(latch_);
  std::atomic<std::uint64_t> weight_ = 0;
  std::atomic<std::uint64_t> overhead_ = 0;
  std::atomic<std::uint64_t> unabsorbed_bytes_ = 0;
  std::atomic<std::uint64_t> growth_ = 0;
  std::atomic<std::uint64_t> total_weight_ = 0;
};

}  // namespace strake::storage
