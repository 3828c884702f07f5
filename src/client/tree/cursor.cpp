#include "tree/cursor.hpp"

#include <strake/limits.hpp>

namespace strake::tree {
namespace {

constexpr std::size_t most_ahead = 128;

// The highest key that there can be below `bound`, or the empty key if there is none.
std::string last_key_before(const std::optional<std::string>& bound) {
  std::string key = bound ? bound->substr(0, max_key) : "\xff";
  if (bound && bound->size() <= max_key) {
    if (key.empty() || key.back() == '\0') return key.substr(0, key.size() - 1);
    key.back() = static_cast<char>(static_cast<unsigned char>(key.back()) - 1);
  }
  key.resize(max_key, '\xff');
  return key;
}

}  // namespace

Cursor::Cursor(Tree tree, KeyRange range, Order order, OnLeaf on_leaf)
    : tree_(tree), unread_(std::move(range)), order_(order), on_leaf_(std::move(on_leaf)) {
  load();
}

const Item* Cursor::next() {
  while (rest_.empty() && unread_) load();
  if (rest_.empty()) return nullptr;
  const bool ascending = order_ == Order::ascending;
  const Item* item = ascending ? &rest_.front() : &rest_.back();
  rest_ = rest_.subspan(ascending ? 1 : 0, rest_.size() - 1);
  return item;
}

void Cursor::load() {
  const KeyRange& range = unread_.value();
  const std::string start = order_ == Order::ascending ? range.from : last_key_before(range.before);
  // An update would lock leaves that it may never come to.
  if (ahead_.empty() && leaves_ > 1 && tree_.work().is_view()) {
    ahead_ = tree_.read_leaves(start, order_, {range.from, range.before ? *range.before : Key()},
                               std::min(leaves_, most_ahead));
  }
  ++leaves_;
  auto [leaf, page] = tree_.whole_leaf(start, &ahead_);
  const Key lowest = std::max<Key>(range.from, leaf.bounds.low);
  if (on_leaf_) on_leaf_(leaf.page, lowest);
  if (on_leaf_ && leaf.donor != 0) on_leaf_(leaf.donor, lowest);

  // Sorting is most of a short scan's cost, so only what is wanted is gathered.
  Leaf wanted = leaf;
  wanted.bounds.low = lowest;
  if (range.before && (leaf.bounds.high.empty() || *range.before < leaf.bounds.high)) {
    wanted.bounds.high = *range.before;
  }
  contents_ = Contents(tree_.work(), wanted, std::move(page));
  // To Bounds, an empty `before` would be no bound at all.
  rest_ = contains(range, lowest) ? contents_.items() : std::span<const Item>();
  pass(leaf.bounds);
}

void Cursor::pass(const Bounds& leaf) {
  if (order_ == Order::ascending && !leaf.high.empty() && contains(*unread_, leaf.high)) {
    unread_->from = leaf.high;
  } else if (order_ == Order::descending && leaf.low > unread_->from) {
    unread_->before = leaf.low;
  } else {
    unread_.reset();
  }
}

}  // namespace strake::tree
