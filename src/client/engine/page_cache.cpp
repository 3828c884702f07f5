#include "engine/page_cache.hpp"

#include <algorithm>

#include "base/probe.hpp"

namespace strake::client {
namespace {

constexpr std::size_t bookkeeping = 128;

}  // namespace

void PageCache::install(PageId page, Page image, CommitNumber version, Standing standing) {
  const auto [entry, added] = copies_.try_emplace(page);
  Copy& copy = entry->second;
  if (added) {
    clock_.push_back(page);
    bytes_ += bookkeeping;
  }
  bytes_ += image.size() - copy.image.size();
  copy = {std::move(image), version, version, standing, !added};
  advance_generation();
}

void PageCache::recall(PageId page) {
  Copy* copy = find(page);
  if (copy != nullptr && copy->standing == Standing::retained)
    copy->standing = Standing::unretained;
  advance_generation();
}

void PageCache::outdate(PageId page, CommitNumber commit) {
  Copy* copy = find(page);
  if (copy == nullptr || !copy->tracked()) return;
  copy->standing = Standing::untracked;
  copy->current_through = commit - 1;
  advance_generation();
}

void PageCache::unpin(PageId page) {
  if (--pins_.at(page) == 0) pins_.erase(page);
}

void PageCache::trim() {
  for (std::size_t turns = 2 * clock_.size(); bytes_ > capacity_ && turns > 0; --turns) {
    const PageId page = clock_.front();
    clock_.pop_front();
    Copy& copy = copies_.at(page);
    if (std::exchange(copy.referenced, false) || pins_.contains(page)) {
      clock_.push_back(page);
      continue;
    }
    probe<"page evicted">();
    evicted_.push_back(page);
    bytes_ -= bookkeeping + copy.image.size();
    copies_.erase(page);
    advance_generation();
  }
}

void PageCache::untrack_all(CommitNumber horizon) {
  for (auto& [page, copy] : copies_) {
    if (!copy.tracked()) continue;
    copy.standing = Standing::untracked;
    copy.current_through = horizon;
    unconfirmed_.push_back(page);
  }
  // Neighbours are confirmed together, since the server tracks them together.
  std::ranges::sort(unconfirmed_);
  unconfirmed_.erase(std::ranges::unique(unconfirmed_).begin(), unconfirmed_.end());
  pins_.clear();
  evicted_.clear();
  advance_generation();
}

std::vector<protocol::Copy> PageCache::take_unconfirmed(std::size_t most) {
  std::vector<protocol::Copy> taken;
  for (; !unconfirmed_.empty() && taken.size() < most; unconfirmed_.pop_back()) {
    const Copy* copy = find(unconfirmed_.back());
    if (copy != nullptr && !copy->tracked())
      taken.push_back({unconfirmed_.back(), copy->current_through});
  }
  return taken;
}

void PageCache::clear() {
  copies_.clear();
  clock_.clear();
  unconfirmed_.clear();
  bytes_ = 0;
}

}  // namespace strake::client
