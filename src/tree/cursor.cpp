#include "tree/cursor.hpp"

namespace strake::tree {

Cursor::Cursor(Tree tree, Key from, std::optional<std::string> before)
    : tree_(tree), from_(from), before_(std::move(before)) {
  load();
}

const Item* Cursor::next() {
  while (rest_.empty() && from_) load();
  if (rest_.empty()) return nullptr;
  const Item* item = rest_.data();
  rest_ = rest_.subspan(1);
  return item;
}

void Cursor::load() {
  const Key from = from_.value();
  auto [leaf, page] = tree_.whole_leaf(from);
  contents_ = Contents(tree_.work(), leaf, std::move(page));

  const std::vector<Item>& items = contents_.items();
  const auto first = std::ranges::lower_bound(items, from, {}, &Item::key);
  const auto last =
      std::partition_point(first, items.end(), [&](const Item& item) { return wanted(item.key); });
  rest_ = {first, last};

  const Key high = leaf.bounds.high;
  from_ = !high.empty() && wanted(high) ? std::optional<std::string>(high) : std::nullopt;
}

}  // namespace strake::tree
