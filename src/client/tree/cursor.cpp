#include "tree/cursor.hpp"

#include "base/steps.hpp"
#include "tree/upkeep.hpp"

namespace strake::tree {
namespace {

constexpr std::size_t most_ahead = 128;

}  // namespace

Cursor::Cursor(Tree tree, Key from, std::optional<std::string> before, Gaps* gaps)
    : tree_(tree),
      gaps_(gaps),
      began_(tree.work().baseline()),
      from_(from),
      before_(std::move(before)) {
  load();
}

const Item* Cursor::next() {
  for (;;) {
    while (rest_.empty() && from_) began_.as_it_was([this] { load(); });
    if (rest_.empty()) break;
    item_ = rest_.front();
    // Whatever changes a key, or moves it, writes to the page where it was.
    const bool changed = began_.has_changed(pages_[0]) || began_.has_changed(pages_[1]);
    if (changed && !tree_.exists()) break;
    const std::optional value = changed ? tree_.find(item_.key) : item_.value;
    rest_ = rest_.subspan(1);
    if (!value) continue;
    item_.value = *value;
    return &item_;
  }
  rest_ = {};
  from_.reset();
  began_.stop();
  return nullptr;
}

void Cursor::load() {
  ++steps_taken;
  // They speak of the tree as it is now, and the cursor of how it was.
  Gaps* const gaps = began_.has_changed() ? nullptr : gaps_;
  const std::string from =
      gaps != nullptr ? gaps->skip(tree_.root(), from_.value()) : from_.value();
  if (from != from_ && !wanted(from) && tree_.exists()) return from_.reset();
  // An update would lock leaves that it may never come to.
  if (ahead_.empty() && leaves_ > 1 && tree_.work().is_view()) {
    ahead_ = tree_.read_leaves({from, before_ ? *before_ : Key()}, std::min(leaves_, most_ahead));
  }
  ++leaves_;
  auto [leaf, page] = tree_.whole_leaf(from, tidy_leaf(tree_, from), &ahead_);
  contents_ = Contents(tree_.work(), leaf, std::move(page));
  pages_ = {leaf.page, leaf.donor != 0 ? leaf.donor : leaf.page};

  const std::vector<Item>& items = contents_.items();
  const auto first = std::ranges::lower_bound(items, from, {}, &Item::key);
  const auto last =
      std::partition_point(first, items.end(), [&](const Item& item) { return wanted(item.key); });
  rest_ = {first, last};

  const Key high = leaf.bounds.high;
  if (gaps != nullptr && first == items.end() && !high.empty()) gaps->add(tree_.root(), from, high);
  from_ = !high.empty() && wanted(high) ? std::optional<std::string>(high) : std::nullopt;
}

}  // namespace strake::tree
