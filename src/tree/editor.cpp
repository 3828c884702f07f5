#include "tree/editor.hpp"

#include <strake/limits.hpp>

#include "model/limits.hpp"
#include "tree/reshape.hpp"

namespace strake::tree {
namespace {

// Beyond this, a leaf is split at once, whoever else is using it.
constexpr std::size_t spilled_leaf = 256 * limits::kib;
static_assert(spilled_leaf * 8 <= limits::spilled_page, "concurrent inserters need room too");

// Everyone who adds to a full leaf could split it, and would if a slow reader prevented that.
// The key's hash picks about one of them for each eighth by which it grows.
bool volunteers(Serial hash, const Item& item, std::size_t page_size) {
  return hash % (std::max(page_size, limits::page) / 8) < item.footprint();
}

bool looks_empty(client::Work& work, PageId page) {
  const std::size_t size = work.page_size(page);
  if (size > 3 * max_key) return false;
  const auto header = work.peek(object_id(page, header_serial));
  return header && size < Page::footprint(header->bytes.size()) + Item{}.footprint();
}

}  // namespace

Tree Editor::create(client::Work& work, std::optional<PageId> at) {
  const Tree tree = Tree::create(work, at);
  unshared_.insert(tree.whole_leaf({}).leaf.page);
  return tree;
}

bool Editor::insert(const Tree& tree, Key key, Value value) {
  const Tree::Spot spot = tree.locate(key, true);
  if (!spot.value) add(tree, spot, {key, value});
  return !spot.value;
}

void Editor::assign(const Tree& tree, Key key, Value value) {
  if (const Tree::Spot spot = tree.locate(key); spot.value) {
    spot.bucket.save(tree.work(), key, value);
  } else {
    add(tree, spot, {key, value});
  }
}

std::optional<Value> Editor::erase(const Tree& tree, Key key) {
  const Tree::Spot spot = tree.locate(key);
  if (!spot.value) return std::nullopt;
  spot.bucket.save(tree.work(), key, std::nullopt);
  if (const PageId page = page_of(spot.bucket.id()); looks_empty(tree.work(), page)) {
    chores_[page] = {tree.root(), std::string(key)};
  }
  return spot.value;
}

std::vector<Chore> Editor::chores() const {
  std::vector<Chore> all;
  all.reserve(chores_.size());
  for (const auto& [page, chore] : chores_) all.push_back(chore);
  return all;
}

void Editor::add(const Tree& tree, const Tree::Spot& spot, Item item) {
  spot.bucket.save(tree.work(), item.key, item.value);
  const PageId page = page_of(spot.bucket.id());
  const std::size_t size = tree.work().page_size(page);
  const bool full = size > limits::page + (limits::page / 16);
  if (size > spilled_leaf || (full && unshared_.contains(page))) {
    split_now(tree, item.key);
  } else if ((full || spot.draining) && volunteers(serial_of(spot.bucket.id()), item, size)) {
    chores_[page] = {tree.root(), std::string(item.key)};
  }
}

void Editor::split_now(const Tree& tree, Key key) {
  auto [leaf, page] = tree.whole_leaf(key);
  const Contents contents(tree.work(), leaf, page);
  const std::vector<Item>& items = contents.items();
  if (leaf.donor != 0) drain(tree, leaf, items);

  auto first = items.begin();
  for (const Leaf& added : divide(tree, leaf, choose_cuts(items, key))) {
    first = std::ranges::lower_bound(first, items.end(), added.bounds.low, {}, &Item::key);
    const auto last = std::partition_point(
        first, items.end(), [&](const Item& item) { return added.bounds.covers(item.key); });
    drain(tree, added, {first, last});
    unshared_.insert(added.page);
  }
  unshared_.insert(leaf.page);
  chores_.erase(leaf.page);
}

}  // namespace strake::tree
