#include "tree/draft.hpp"

namespace strake::tree {

std::optional<Value> Draft::find(PageId root, Key key) const {
  const auto* keys = find_in(trees_, root);
  if (keys == nullptr || keys->empty() || key > keys->rbegin()->first) return std::nullopt;
  const auto found = keys->find(key);
  return found != keys->end() ? std::optional(found->second) : std::nullopt;
}

void Draft::set(const Tree& tree, Key key, std::optional<Value> value) {
  const std::optional earlier = find(tree.root(), key);
  const std::size_t bytes =
      client::WriteSet::record_overhead + sizeof(Value) + sizeof(KeyLength) + key.size();
  tree.work().intend_to_write();
  if (value && !earlier) tree.work().set_aside(bytes);
  if (earlier && !value) tree.work().give_back(bytes);
  undo_.push_back({tree.root(), std::string(key), earlier});
  apply(tree.root(), undo_.back().key, value);
}

void Draft::apply(PageId root, Key key, std::optional<Value> value) {
  auto& keys = trees_[root];
  const std::size_t before = keys.size();
  if (value) {
    keys.insert_or_assign(keys.end(), std::string(key), *value);
  } else if (const auto found = keys.find(key); found != keys.end()) {
    keys.erase(found);
  }
  const std::size_t added = keys.size() - before;  // It wraps if one has gone.
  count_ += added;
  key_bytes_ += added * key.size();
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
    apply(undo_.back().root, undo_.back().key, undo_.back().earlier);
  }
}

}  // namespace strake::tree
