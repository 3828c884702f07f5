#include "engine/prefetch/habits.hpp"

#include <algorithm>

#include "model/limits.hpp"

namespace strake::client {
namespace {

ObjectSet only_read(ObjectSet read, PageId page, std::span<const Redo> parts) {
  for (const Redo& part : parts) {
    const auto redo = std::ranges::lower_bound(part.pages(), page, {}, &PageRedo::page);
    if (redo != part.pages().end() && redo->page == page) return read.without(redo->changed());
  }
  return read;
}

}  // namespace

void Habits::learn(const Footprint& update, std::span<const Redo> parts, PageCache& cache,
                   Time now) {
  const auto before = std::exchange(last_, {});
  expected_.clear();
  for (const auto& [page, hold] : update.holds) {
    const PageCache::Copy* copy = cache.find(page);
    if (copy == nullptr || !copy->usage.has_lately_changed(now)) continue;
    const auto earlier = std::ranges::find(before, page, &protocol::PageObjects::page);
    if (earlier == before.end() && !copy->usage.is_changing(now)) continue;
    if (hold.locked.is_all() || may_be_tree_node(*copy)) continue;
    ObjectSet read = only_read(hold.locked, page, parts);
    if (read.empty()) continue;
    ObjectSet both = earlier != before.end() ? read.within(earlier->objects) : ObjectSet();
    if (!both.empty() && both.ranges().size() <= limits::expected_ranges)
      expected_.push_back({page, std::move(both)});
    last_.push_back({page, std::move(read)});
    if (last_.size() == limits::expected_pages) break;
  }
  std::ranges::sort(expected_, {}, &protocol::PageObjects::page);
}

}  // namespace strake::client
