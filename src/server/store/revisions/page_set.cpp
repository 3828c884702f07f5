#include "store/revisions/page_set.hpp"

#include <optional>

namespace strake::storage {

void PageSet::append(std::vector<PageId>& to, ExtentIndex extent, const Pages& pages,
                     PageId first) {
  for (PageId place = 0; place < extent_pages; ++place) {
    const PageId page = extent * extent_pages + place;
    if (pages[place] && page >= first) to.push_back(page);
  }
}

std::vector<PageId> PageSet::lowest(std::span<const PageSet* const> sets, PageId first,
                                    std::size_t most) {
  std::vector<PageId> found;
  for (ExtentIndex from = extent_of(first); found.size() < most;) {
    std::optional<std::pair<ExtentIndex, Pages>> least;
    for (const PageSet* set : sets) {
      const auto next = set->extents_.lower_bound(from);
      if (next == set->extents_.end()) continue;
      if (!least || next->first < least->first) least = *next;
      if (next->first == least->first) least->second |= next->second;
    }
    if (!least) break;
    append(found, least->first, least->second, first);
    from = least->first + 1;
  }
  found.resize(std::min(found.size(), most));
  return found;
}

std::vector<PageId> PageSet::take(std::size_t count) {
  std::vector<PageId> taken;
  for (; !empty() && taken.size() < count; extents_.erase(extents_.begin())) {
    append(taken, extents_.begin()->first, extents_.begin()->second, 0);
  }
  return taken;
}

}  // namespace strake::storage
