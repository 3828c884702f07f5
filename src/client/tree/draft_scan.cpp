#include "tree/draft_scan.hpp"

namespace strake::tree {

Draft::Scan::Scan(Draft& draft, PageId root, KeyRange range, Order order)
    : draft_(draft),
      root_(root),
      notes_(draft.work_.is_view() ? nullptr : &draft.trees_[root]),
      order_(order),
      stored_(draft.tree(root), range, order,
              [this](PageId page, Key key) {
                if (notes_ == nullptr) return;
                notes_->holds_leaves = true;
                draft_.note_leaf(root_, page, key);
              }),
      unpassed_(std::move(range)),
      place_(draft.scans_.insert(draft.scans_.end(), this)) {}

void Draft::Scan::before_change(PageId root, const Slot& slot) {
  if (root == root_ && contains(unpassed_, slot.first))
    at_start_.try_emplace(&slot, slot.second.edit);
}

// Only now, since the item that was passed may have been in use.
void Draft::Scan::advance_stored() {
  if (!stored_passed_) return;
  stored_next_ = stored_.next();
  stored_passed_ = false;
}

const Draft::Slot* Draft::Scan::next_noted() const {
  const Entries& entries = notes_->entries;
  const bool ascending = order_ == Order::ascending;
  const auto edge = ascending          ? entries.lower_bound(unpassed_.from)
                    : unpassed_.before ? entries.lower_bound(*unpassed_.before)
                                       : entries.end();
  if (edge == (ascending ? entries.end() : entries.begin())) return nullptr;
  const Slot& slot = ascending ? *edge : *std::prev(edge);
  if (!contains(unpassed_, slot.first)) return nullptr;
  if (stored_next_ == nullptr) return &slot;
  const Key stored = stored_next_->key;
  return (ascending ? slot.first <= stored : slot.first >= stored) ? &slot : nullptr;
}

void Draft::Scan::pass(Key key) {
  if (order_ == Order::ascending) {
    unpassed_.from.assign(key).push_back('\0');
  } else {
    unpassed_.before = key;
  }
  stored_passed_ = stored_next_ != nullptr && stored_next_->key == key;
}

const Item* Draft::Scan::next_in_update() {
  while (notes_->standing != Standing::gone) {
    advance_stored();
    const Slot* noted = next_noted();
    if (noted == nullptr && stored_next_ == nullptr) break;
    const Key key = noted != nullptr ? noted->first : stored_next_->key;
    pass(key);
    if (noted == nullptr) return stored_next_;

    const auto value_after = [&](const Edit& edit) {
      if (edit.made) return edit.value;
      return stored_passed_ ? std::optional(stored_next_->value) : std::nullopt;
    };
    const Edit* earlier = find_in(at_start_, noted);
    const auto value = value_after(noted->second.edit);
    if (!value || (earlier != nullptr && !value_after(*earlier))) continue;
    item_ = {key, *value};
    return &item_;
  }
  return nullptr;
}

}  // namespace strake::tree
