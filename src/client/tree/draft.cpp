#include "tree/draft.hpp"

namespace strake::tree {

std::optional<Value> Draft::find(PageId root, Key key) const {
  const auto* keys = find_in(trees_, root);
  if (keys == nullptr || keys->empty() || key > keys->rbegin()->first) return std::nullopt;
  const auto found = keys->find(key);
  return found != keys->end() ? std::optional(found->second) : std::nullopt;
}

void Draft::set(const Tree& tree, Key key, std::optional<Value> value) {
  Keys& keys = trees_[tree.root()];
  // Many keys come in order, and are placed in order.
  auto entry = keys.end();
  if (!keys.empty() && key <= keys.rbegin()->first) {
    entry = key <= keys.begin()->first ? keys.begin() : keys.lower_bound(key);
  }
  const bool has_it = entry != keys.end() && entry->first == key;
  const std::size_t bytes =
      client::WriteSet::record_overhead + sizeof(Value) + sizeof(KeyLength) + key.size();
  if (!has_it && value) {
    tree.work().set_aside(bytes);
    undo_.push_back({tree.root(), keys.emplace_hint(entry, key, *value)->first});
    count_in(key);
  } else if (has_it && value) {
    undo_.push_back({tree.root(), entry->first, std::exchange(entry->second, *value)});
  } else if (has_it) {
    tree.work().give_back(bytes);
    undo_.push_back({.root = tree.root(), .removed = extract(keys, entry)});
  }
}

void Draft::count_in(Key key) {
  ++count_;
  key_bytes_ += key.size();
}

Draft::Keys::node_type Draft::extract(Keys& keys, Keys::iterator entry) {
  --count_;
  key_bytes_ -= entry->first.size();
  return keys.extract(entry);
}

std::vector<Item> Draft::items(PageId root, const Bounds& bounds) const {
  std::vector<Item> items;
  const auto* keys = find_in(trees_, root);
  if (keys == nullptr) return items;
  for (auto next = keys->lower_bound(bounds.low); next != keys->end() && bounds.covers(next->first);
       ++next) {
    items.push_back({next->first, next->second});
  }
  return items;
}

std::vector<PageId> Draft::roots() const {
  std::vector<PageId> roots;
  for (const auto& [root, keys] : trees_) {
    if (!keys.empty()) roots.push_back(root);
  }
  return roots;
}

void Draft::roll_back(std::size_t mark) {
  for (; undo_.size() > mark; undo_.pop_back()) {
    auto& [root, key, earlier, removed] = undo_.back();
    Keys& keys = trees_.at(root);
    if (removed) {
      count_in(keys.insert(std::move(removed)).position->first);
    } else if (earlier) {
      keys.find(key)->second = *earlier;
    } else {
      std::ignore = extract(keys, keys.find(key));
    }
  }
}

}  // namespace strake::tree
