#pragma once
#include <functional>
#include <map>
#include <optional>
#include <set>

#include "base/mutex.hpp"
#include "store/page_checks.hpp"

namespace strake::storage {

// The pages that wait to be read, in a queue for each commit. Queues take turns, and so do the
// pages of each. Slow reads keep few threads: one for a page, and four for a queue. Thread-safe.
class ReadOrders {
 public:
  using QueueId = std::uint64_t;
  // For pages that no commit waits for, and for those that any waits to have measured.
  static constexpr QueueId refreshes = 1;
  static constexpr QueueId measurements = 2;

  struct Batch {
    std::map<PageId, PageCheck> pages;
    std::set<QueueId> queues;
  };

  [[nodiscard]] QueueId new_queue() { return ++last_queue_; }
  // Says what a read that has yet to begin will show.
  PageCheck order(PageId id, QueueId queue, const ObjectSet& asked_about = {});
  // Each batch is to be ended, once it has been read.
  [[nodiscard]] Batch begin();
  void end(const Batch& batch);

  // `wake` is called, under a mutex, when one more thread should come and begin a batch.
  void listen(std::function<void()> wake);
  // For other work that those threads do.
  void wake_reader();

 private:
  struct Queue {
    std::set<PageId> pages;  // Some may have been begun for another queue.
    PageId last_begun = 0;
    unsigned batches = 0;  // Those that have yet to end.
  };

  [[nodiscard]] std::optional<PageId> take_next(Queue& queue) STRAKE_REQUIRES(mutex_);
  // Says whether that added a page to the batch.
  bool give_turn(QueueId id, Queue& queue, Batch& batch) STRAKE_REQUIRES(mutex_);

  void wake_once() STRAKE_REQUIRES(mutex_);

  std::atomic<QueueId> last_queue_ = measurements;
  Mutex mutex_;
  std::map<PageId, PageCheck> waiting_ STRAKE_GUARDED_BY(mutex_);
  std::set<PageId> reading_ STRAKE_GUARDED_BY(mutex_);
  std::map<QueueId, Queue> queues_ STRAKE_GUARDED_BY(mutex_);
  QueueId last_turn_ STRAKE_GUARDED_BY(mutex_) = 0;
  std::function<void()> wake_ STRAKE_GUARDED_BY(mutex_);
  bool woken_ STRAKE_GUARDED_BY(mutex_) = false;  // Since the last begin().
};

}  // namespace strake::storage
