#include "core/allocation/page_listing.hpp"

#include <algorithm>

namespace strake::core {
namespace {

bool extend(PageRun& run, PageRun next) {
  if (run.first + run.count != next.first) return false;
  run.count += next.count;
  return true;
}

void append(std::vector<PageRun>& runs, PageRun run) {
  if (runs.empty() || !extend(runs.back(), run)) runs.push_back(run);
}

}  // namespace

void Stretch::append(PageRun pages, bool empty) {
  if (pages.count == 0) return;
  if (runs.empty() || runs.back().empty != empty || !extend(runs.back().pages, pages))
    runs.push_back({pages, empty});
}

protocol::PageList PageListing::list(const Store& store, CommitNumber state) const {
  protocol::PageList list;
  for (const auto& stretch : stretches) {
    const CommitNumber known = std::min(state, stretch->visible);
    for (const auto [pages, empty] : stretch->runs) {
      if (!empty) append(list.runs, pages);
      for (PageId page = pages.first; empty && page - pages.first < pages.count; ++page) {
        append(store.head(page) <= known ? list.empty : list.runs, {page, 1});
      }
    }
  }
  return list;
}

}  // namespace strake::core
