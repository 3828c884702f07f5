#include "store/pages/read_orders.hpp"

namespace strake::storage {
namespace {

constexpr std::size_t pages_per_batch = 32;
constexpr unsigned batches_per_queue = 4;

}  // namespace

PageCheck ReadOrders::order(PageId id, QueueId queue, const ObjectSet& asked_about) {
  const MutexLock lock(mutex_);
  queues_[queue].pages.insert(id);
  wake_once();
  PageCheck& page_check = waiting_[id];
  if (!page_check) page_check = std::make_shared<PageReport>();
  page_check->asked_about.add(asked_about);
  return page_check;
}

void ReadOrders::listen(std::function<void()> wake) {
  const MutexLock lock(mutex_);
  wake_ = std::move(wake);
  woken_ = false;
}

void ReadOrders::wake_reader() {
  const MutexLock lock(mutex_);
  wake_once();
}

void ReadOrders::wake_once() {
  if (wake_ && !std::exchange(woken_, true)) wake_();
}

std::optional<PageId> ReadOrders::take_next(Queue& queue) {
  auto next = queue.pages.upper_bound(queue.last_begun);
  for (auto left = queue.pages.size(); left > 0; --left) {
    if (next == queue.pages.end()) next = queue.pages.begin();
    const PageId id = *next++;
    const bool waits = waiting_.contains(id);
    if (waits && reading_.contains(id)) continue;
    queue.pages.erase(id);
    if (waits) return queue.last_begun = id;
  }
  return std::nullopt;
}

bool ReadOrders::give_turn(QueueId id, Queue& queue, Batch& batch) {
  if (queue.batches == batches_per_queue && !batch.queues.contains(id)) return false;
  const auto page = take_next(queue);
  if (!page) return false;
  reading_.insert(*page);
  batch.pages.insert(waiting_.extract(*page));
  if (batch.queues.insert(id).second) ++queue.batches;
  last_turn_ = id;
  return true;
}

ReadOrders::Batch ReadOrders::begin() {
  Batch batch;
  const MutexLock lock(mutex_);
  woken_ = false;
  auto next = queues_.upper_bound(last_turn_);
  for (std::size_t in_vain = 0; in_vain < queues_.size() && batch.pages.size() < pages_per_batch;) {
    if (next == queues_.end()) next = queues_.begin();
    auto& [id, queue] = *next;
    const bool added = give_turn(id, queue, batch);
    if (queue.pages.empty() && queue.batches == 0) {
      next = queues_.erase(next);
    } else {
      in_vain = added ? 0 : in_vain + 1;
      ++next;
    }
  }
  if (!batch.pages.empty() && !waiting_.empty()) wake_once();
  return batch;
}

void ReadOrders::end(const Batch& batch) {
  const MutexLock lock(mutex_);
  for (const QueueId id : batch.queues) --queues_.at(id).batches;
  for (const auto& [id, page_check] : batch.pages) {
    reading_.erase(id);
    if (page_check->finding == Finding::none_yet) page_check->finding = Finding::replaced;
  }
}

}  // namespace strake::storage
