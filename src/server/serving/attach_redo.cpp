#include "serving/attach_redo.hpp"

#include <algorithm>

#include "base/containers.hpp"
#include "model/limits.hpp"

namespace strake::serving {
namespace {

// It delays the pages that the client is waiting for.
constexpr std::size_t most_attached_bytes = 128 * limits::kib;

bool wants_redo(const coherence::Gathering& gathering, const protocol::Change& change) {
  // A copy that is newer than a view is of no use to it.
  if (change.commit > gathering.state.commit() || change.objects.is_all()) return false;
  const protocol::Fetch& fetch = gathering.fetch;
  const PageId first = change.page - (change.page % limits::neighbourhood_pages);
  const auto brings_it = [&](const protocol::PageRequest& request) {
    return request.page == change.page &&
           (!request.part || request.objects.contains(change.objects));
  };
  return std::ranges::count(fetch.with_redo, first) > 0 &&
         std::ranges::none_of(fetch.pages, brings_it);
}

}  // namespace

void attach_redo(const Store& store, const coherence::Gathering& gathering,
                 std::span<protocol::Change> changes) {
  if (gathering.fetch.with_redo.empty()) return;
  SmallVector<std::pair<PageId, protocol::Change*>, 64> wanted;
  for (protocol::Change& change : changes) {
    if (wants_redo(gathering, change)) wanted.emplace_back(change.page, &change);
  }
  std::ranges::sort(wanted);  // The store is asked once for each page.

  std::size_t room = most_attached_bytes;
  for (auto next = wanted.begin(); next != wanted.end();) {
    const PageId page = next->first;
    SmallVector<CommitNumber, 16> commits;
    for (auto same = next; same != wanted.end() && same->first == page; ++same) {
      commits.push_back(same->second->commit);
    }
    SmallVector<Buffer, 16> found(commits.size());
    store.find_redo(page, {commits.data(), commits.size()}, {found.data(), found.size()});
    for (Buffer& records : found) {
      if (records.size() > room) return;
      room -= records.size();
      next++->second->redo = std::move(records);
    }
  }
}

}  // namespace strake::serving
