#include "store/pages/deferred_changes.hpp"

namespace strake::storage {
namespace {

// Readers search them all. At peak, a shard gets this many in about 40 ms.
constexpr std::size_t most_deferred = 128;

}  // namespace

bool DeferredChanges::add(Entry& entry) {
  const std::size_t shard = shard_of(entry.page);
  const MutexLock lock(mutex_);
  if (entries_[shard].size() == most_deferred) return false;
  entries_[shard].push_back(std::move(entry));
  behind_ |= std::uint64_t{1} << shard;
  return true;
}

std::optional<DeferredChanges::Entry> DeferredChanges::first(std::size_t shard) const {
  const MutexLock lock(mutex_);
  return entries_[shard].empty() ? std::nullopt : std::optional(entries_[shard].front());
}

void DeferredChanges::remove(PageId page, CommitNumber commit) {
  const std::size_t shard = shard_of(page);
  const MutexLock lock(mutex_);
  std::vector<Entry>& entries = entries_[shard];
  if (entries.empty() || entries.front().page != page || entries.front().commit != commit) return;
  entries.erase(entries.begin());
  if (entries.empty()) behind_ &= ~(std::uint64_t{1} << shard);
}

bool DeferredChanges::search(PageId page) const {
  const MutexLock lock(mutex_);
  const std::vector<Entry>& entries = entries_[shard_of(page)];
  return std::ranges::find(entries, page, &Entry::page) != entries.end();
}

PageTable::Head DeferredChanges::head_with_changes(PageId page, const PageTable& table) const {
  const MutexLock lock(mutex_);
  PageTable::Head head = table.head(page);
  for (const Entry& entry : entries_[shard_of(page)]) {
    if (entry.page != page || entry.commit <= head.newest) continue;
    head = PageTable::Head::of(entry.commit, /*dirty=*/true, head.size_bound() + entry.growth);
  }
  return head;
}

}  // namespace strake::storage
