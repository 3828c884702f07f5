#include "tree/cursor.hpp"

#include <strake/limits.hpp>

#include "base/steps.hpp"
#include "tree/rebalance.hpp"

namespace strake::tree {
namespace {

constexpr std::size_t most_ahead = 128;

// A bound that every key is below.
std::string beyond_all_keys() {
  std::string bound(max_key + 1, '\xff');
  return bound;
}

// The highest key that there can be below `bound`, or the empty key if there is none.
std::string last_key_before(Key bound) {
  std::string key(bound.substr(0, max_key));
  if (bound.size() <= max_key) {
    if (key.empty() || key.back() == '\0') return key.substr(0, key.size() - 1);
    key.back() = static_cast<char>(static_cast<unsigned char>(key.back()) - 1);
  }
  key.resize(max_key, '\xff');
  return key;
}

}  // namespace

Cursor::Cursor(Tree tree, Key from, std::optional<std::string> before, Order order, Editor* editor)
    : tree_(tree),
      editor_(editor),
      began_(tree.work().baseline()),
      order_(order),
      from_(from),
      before_(before ? std::move(*before) : beyond_all_keys()) {
  // No other thread looks at it.
  tree.work().participant().footprint().scanned_tree = object_id(tree.root(), existence_serial);
  load();
}

std::string Cursor::first_key(Key from, const std::optional<std::string>& before, Order order) {
  return order == Order::ascending ? std::string(from)
                                   : last_key_before(before.value_or(beyond_all_keys()));
}

const Item* Cursor::next() {
  for (;;) {
    if (rest_.empty()) rest_ = contents_.take(order_);
    while (rest_.empty() && more_leaves_) began_.as_it_was([this] { load(); });
    if (rest_.empty()) break;
    const bool ascending = order_ == Order::ascending;
    item_ = ascending ? rest_.front() : rest_.back();
    // Whatever changes a key, or moves it, writes to the page where it was.
    const bool changed = in_excerpt_
                             ? began_.has_changed()
                             : began_.has_changed(pages_[0]) || began_.has_changed(pages_[1]);
    if (changed && !tree_.exists()) break;
    std::optional value = item_.value;
    if (changed)
      value = editor_ != nullptr ? editor_->find(tree_, item_.key) : tree_.find(item_.key);
    rest_ = rest_.subspan(ascending ? 1 : 0, rest_.size() - 1);
    if (!value) continue;
    item_.value = *value;
    return &item_;
  }
  rest_ = {};
  contents_ = {};
  more_leaves_ = false;
  began_.stop();
  return nullptr;
}

void Cursor::load() {
  ++steps_taken;
  // They speak of the tree as it is now, and the cursor of how it was.
  Gaps* const gaps = editor_ == nullptr || began_.has_changed() ? nullptr : &editor_->gaps();
  if (gaps != nullptr && !skip(*gaps) && tree_.exists()) {
    more_leaves_ = false;
    return;
  }
  const std::string start = order_ == Order::ascending ? from_ : last_key_before(before_);
  if (leaves_ == 0 && tree_.work().is_view() && load_excerpt(start)) return;
  if (std::exchange(in_excerpt_, false)) {
    tree_.work().with_known_trees([](client::KnownTrees& known) { known.note_short_excerpt(); });
  }
  // An update would lock leaves that it may never come to.
  if (ahead_.empty() && leaves_ > 1 && tree_.work().is_view()) {
    ahead_ = tree_.read_leaves(start, order_, {from_, before_}, std::min(leaves_, most_ahead));
  }
  const std::size_t fetched = tree_.work().fetched_bytes();
  auto [leaf, page] = tree_.whole_leaf(start, tidy_leaf(tree_, start), &ahead_);
  if (leaves_++ == 0 && tree_.work().is_view()) tree_.work().note_search(tree_.root(), fetched);
  pages_ = {leaf.page, leaf.donor != 0 ? leaf.donor : leaf.page};

  // Sorting is most of a short scan's cost, so only what is wanted is gathered.
  Leaf wanted = leaf;
  const auto [low, high] = wanted.bounds = wanted_of(leaf.bounds);
  contents_ = Contents(tree_.work(), wanted, page);
  // To Bounds, an empty `high` would be no bound at all.
  if (low >= high) contents_ = {};
  rest_ = contents_.take(order_);
  if (gaps != nullptr && rest_.empty() && low < high) gaps->add(tree_.root(), low, high);
  pass(leaf.bounds);
}

bool Cursor::load_excerpt(Key start) {
  // An empty range reads a leaf only to show whether the tree exists.
  const auto excerpt = from_ < before_ ? tree_.excerpt(start, order_) : std::nullopt;
  if (!excerpt) return false;
  const Bounds bounds{excerpt->low, excerpt->high};
  contents_ = Contents(Buffer::copy(bytes_of(excerpt->items)), wanted_of(bounds));
  rest_ = contents_.take(order_);
  pass(bounds);
  ++leaves_;
  return in_excerpt_ = true;
}

Bounds Cursor::wanted_of(const Bounds& leaf) const {
  return {std::max<Key>(leaf.low, from_),
          leaf.high.empty() ? Key(before_) : std::min<Key>(leaf.high, before_)};
}

bool Cursor::skip(const Gaps& gaps) {
  if (from_ >= before_) return true;  // Reading a leaf shows whether the tree exists.
  if (order_ == Order::ascending) {
    from_ = gaps.skip(tree_.root(), from_);
  } else {
    before_ = gaps.skip_back(tree_.root(), before_);
  }
  return from_ < before_;
}

void Cursor::pass(const Bounds& leaf) {
  if (order_ == Order::ascending) {
    more_leaves_ = !leaf.high.empty() && leaf.high < before_;
    from_ = leaf.high;
  } else {
    more_leaves_ = leaf.low > from_;
    before_ = leaf.low;
  }
}

}  // namespace strake::tree
