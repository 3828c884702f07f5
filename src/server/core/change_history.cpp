#include "core/change_history.hpp"

namespace strake::core {

void ChangeHistory::record(PageId page, CommitNumber commit, SessionId writer, Time now,
                           const ObjectSet& objects) {
  const auto followed = pages_.find(page);
  if (followed == pages_.end()) return;
  order_.emplace_back(page, commit);
  Changes& changes = followed->second;
  if (changes.list.size() == per_page) {
    changes.complete_after = changes.list[per_page / 4 - 1].commit;
    changes.list.erase(changes.list.begin(), changes.list.begin() + per_page / 4);
  }
  changes.list.push_back(
      {commit, writer, now, objects.ranges().size() <= most_ranges ? objects : ObjectSet::all()});
  if (order_.size() > capacity_) forget_oldest();
}

void ChangeHistory::forget_oldest() {
  const auto [page, commit] = order_.front();
  order_.pop_front();
  auto& [list, complete_after] = pages_.at(page);
  if (list.front().commit != commit) return;
  complete_after = commit;
  list.erase(list.begin());
  if (list.empty()) pages_.erase(page);
}

std::optional<ObjectSet> ChangeHistory::since(PageId page, CommitNumber commit) const {
  const Changes* changes = find_in(pages_, page);
  if (changes == nullptr || commit < changes->complete_after) return std::nullopt;
  ObjectSet changed;
  for (auto change = changes->list.rbegin();
       change != changes->list.rend() && change->commit > commit; ++change) {
    for (const ObjectSet::Range range : change->objects.ranges()) changed.add(range);
  }
  return changed;
}

std::span<const ChangeHistory::Change> ChangeHistory::of(PageId page) const {
  const Changes* changes = find_in(pages_, page);
  if (changes == nullptr) return {};
  return {changes->list.data(), changes->list.size()};
}

}  // namespace strake::core
