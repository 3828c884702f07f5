#include "serving/attach_redo.hpp"

#include <algorithm>

#include "base/containers.hpp"
#include "model/limits.hpp"

namespace strake::serving {
namespace {

// It delays the pages that the client is waiting for.
constexpr std::size_t most_attached_bytes = 128 * limits::kib;

bool is_of_use_beside(const coherence::Gathering& gathering, const protocol::Change& change) {
  const auto brings_it = [&](const protocol::PageRequest& request) {
    return request.page == change.page &&
           (!request.part || request.objects.contains(change.objects));
  };
  // A copy that is newer than a view is of no use to it.
  return change.commit <= gathering.state.commit() &&
         std::ranges::none_of(gathering.fetch.pages, brings_it);
}

bool wants_redo(std::span<const PageId> with_redo, const protocol::Change& change) {
  const PageId first = change.page - (change.page % limits::neighbourhood_pages);
  return !change.objects.is_all() && std::ranges::count(with_redo, first) > 0;
}

}  // namespace

void attach_redo(const Store& store, std::span<const PageId> with_redo,
                 const coherence::Gathering* gathering, std::span<protocol::Change> changes) {
  if (with_redo.empty()) return;
  SmallVector<std::pair<PageId, protocol::Change*>, 64> wanted;
  for (protocol::Change& change : changes) {
    if (!wants_redo(with_redo, change)) continue;
    if (gathering == nullptr || is_of_use_beside(*gathering, change)) {
      wanted.emplace_back(change.page, &change);
    }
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
