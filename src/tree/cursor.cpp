#include "tree/cursor.hpp"

namespace strake::tree {
namespace {

constexpr std::size_t most_ahead = 128;

}  // namespace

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
  // An update would lock leaves that it may never come to, and might change them meanwhile.
  if (ahead_.empty() && leaves_ > 1 && tree_.work().is_view()) {
    ahead_ = tree_.read_leaves({from, before_ ? *before_ : Key()}, std::min(leaves_, most_ahead));
  }
  ++leaves_;
  auto [leaf, page] = tree_.whole_leaf(from, &ahead_);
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
