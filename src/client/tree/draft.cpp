#include "tree/draft.hpp"

namespace strake::tree {
namespace {

std::size_t logged_size_of(Key key) {
  return client::WriteSet::record_overhead + sizeof(Value) + sizeof(KeyLength) + key.size();
}

}  // namespace

std::optional<Value> Draft::find(PageId root, Key key) const {
  const auto* keys = find_in(trees_, root);
  if (keys == nullptr || keys->empty() || key > keys->rbegin()->first) return std::nullopt;
  const auto found = keys->find(key);
  return found != keys->end() ? std::optional(found->second.first) : std::nullopt;
}

void Draft::add(const Tree& tree, Item item, Home home) {
  tree.work().set_aside(logged_size_of(item.key));
  Keys& keys = trees_[tree.root()];
  // Many keys come in order.
  undo_.push_back(
      {tree.root(), keys.emplace_hint(keys.end(), item.key, std::pair(item.value, home))->first});
  ++count_;
}

void Draft::change(const Tree& tree, Key key, std::optional<Value> value) {
  Keys& keys = trees_.at(tree.root());
  // Keys are placed in order.
  const auto entry = keys.begin()->first == key ? keys.begin() : keys.find(key);
  if (value) {
    undo_.push_back({tree.root(), entry->first, std::exchange(entry->second.first, *value)});
  } else {
    tree.work().give_back(logged_size_of(key));
    undo_.push_back({.root = tree.root(), .removed = keys.extract(entry)});
    --count_;
  }
}

Draft::Listing Draft::list(PageId root, const Bounds& bounds) const {
  Listing listing;
  const auto* keys = find_in(trees_, root);
  if (keys == nullptr) return listing;
  for (auto next = keys->lower_bound(bounds.low); next != keys->end() && bounds.covers(next->first);
       ++next) {
    const auto& [value, home] = next->second;
    listing.items.push_back({next->first, value});
    listing.homes.push_back(home);
  }
  return listing;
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
      keys.insert(std::move(removed));
      ++count_;
    } else if (earlier) {
      keys.find(key)->second.first = *earlier;
    } else {
      keys.erase(keys.find(key));
      --count_;
    }
  }
}

}  // namespace strake::tree
