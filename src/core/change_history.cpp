#include "core/change_history.hpp"

namespace strake::core {

void ChangeHistory::record(PageId page, Change change) {
  if (change.objects.ranges().size() > most_ranges) change.objects = ObjectSet::all();
  order_.emplace_back(page, change.commit);
  Changes& changes = pages_[page];
  if (changes.list.size() == per_page) {
    changes.complete_after = changes.list[per_page / 4 - 1].commit;
    changes.list.erase(changes.list.begin(), changes.list.begin() + per_page / 4);
  }
  changes.list.push_back(std::move(change));
  if (order_.size() > capacity_) forget_oldest();
}

void ChangeHistory::forget_oldest() {
  const auto [page, commit] = order_.front();
  order_.pop_front();
  complete_after_ = commit;
  auto& list = pages_.at(page).list;
  if (list.front().commit == commit) list.erase(list.begin());
  if (list.empty()) pages_.erase(page);
}

std::optional<ObjectSet> ChangeHistory::since(PageId page, CommitNumber commit) const {
  if (commit < complete_after_) return std::nullopt;
  ObjectSet changed;
  const Changes* changes = find_in(pages_, page);
  if (changes == nullptr) return changed;
  if (commit < changes->complete_after) return std::nullopt;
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
