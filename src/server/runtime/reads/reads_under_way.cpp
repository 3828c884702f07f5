#include "runtime/reads/reads_under_way.hpp"

#include <algorithm>
#include <utility>

namespace strake::server {

bool ReadsUnderWay::try_read(std::span<const PageId> pages, const Call& read, const Call& retry) {
  Pages wanted(pages.begin(), pages.end());
  std::ranges::sort(wanted);
  MutexLock lock(mutex_);
  for (const PageId page : wanted) {
    if (!retry || !is_crowded(page, wanted)) continue;
    waiters_.push_back({page, retry});
    return false;
  }
  const auto own = reads_.insert(reads_.end(), std::move(wanted));
  lock.unlock();
  read();

  std::vector<Waiter> woken;
  lock.lock();
  for (Waiter& waiter : std::exchange(waiters_, {})) {
    (std::ranges::binary_search(*own, waiter.page) ? woken : waiters_).push_back(std::move(waiter));
  }
  reads_.erase(own);
  lock.unlock();
  for (const Waiter& waiter : woken) waiter.retry();
  return true;
}

// Any page that the whole crowd reads may be what holds it up.
bool ReadsUnderWay::is_crowded(PageId page, const Pages& wanted) const {
  const auto has_page = [&](const Pages& read) { return std::ranges::binary_search(read, page); };
  if (std::cmp_less(std::ranges::count_if(reads_, has_page), crowd_)) return false;
  Pages shared = *std::ranges::find_if(reads_, has_page);
  for (const Pages& read : reads_) {
    if (!has_page(read)) continue;
    std::erase_if(shared, [&](PageId other) { return !std::ranges::binary_search(read, other); });
  }
  return std::ranges::includes(wanted, shared);
}

}  // namespace strake::server
