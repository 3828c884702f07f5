#include "tree/editor.hpp"

#include <strake/limits.hpp>

#include "model/limits.hpp"
#include "tree/merge.hpp"
#include "tree/reshape.hpp"

namespace strake::tree {
namespace {

// Beyond this, a leaf is split at once, whoever else is using it.
constexpr std::size_t spilled_leaf = 256 * limits::kib;
static_assert(spilled_leaf * 8 <= limits::spilled_page, "concurrent inserters need room too");
// Beyond this, upkeep has fallen behind the inserters, so they wait for it.
constexpr std::size_t urgent_leaf = spilled_leaf / 4;

// Everyone who adds to a full leaf could split it, and would if a slow reader prevented that.
// The key's hash picks about one of them for each eighth by which it grows.
bool volunteers(Serial hash, const Item& item, std::size_t page_size) {
  return hash % (std::max(page_size, limits::page) / 8) < item.footprint();
}

// Likewise for those who take from a thin leaf, and whoever empties it.
bool may_need_merging(client::Work& work, ObjectId bucket, Key key) {
  const PageId page = page_of(bucket);
  const std::size_t size = work.page_size(page);
  if (size > std::max(thin_node, 3 * max_key)) return false;
  const auto header = work.peek(object_id(page, header_serial));
  if (!header) return false;
  if (size < Page::footprint(header->bytes.size()) + Item{}.footprint()) return true;
  return size <= thin_node && volunteers(serial_of(bucket), {key}, size);
}

std::span<const Item> within(std::span<const Item> sorted, const Bounds& bounds) {
  const auto first = std::ranges::lower_bound(sorted, bounds.low, {}, &Item::key);
  return {first, std::partition_point(first, sorted.end(),
                                      [&](const Item& item) { return bounds.covers(item.key); })};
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
  if (may_need_merging(tree.work(), spot.bucket.id(), key)) {
    chores_[page_of(spot.bucket.id())] = {tree.root(), std::string(key)};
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
  gaps_.fill(tree.root(), item.key);
  spot.bucket.save(tree.work(), item.key, item.value);
  const PageId page = page_of(spot.bucket.id());
  const std::size_t size = tree.work().page_size(page);
  const bool full = size > limits::page + (limits::page / 16);
  const bool heir = heirs_.contains(page);
  if (heir && may_inherit_ > 0) --may_inherit_;
  if (size > spilled_leaf || (full && (heir || unshared_.contains(page)))) {
    // Only a whole split shrinks a leaf that others have filled.
    const bool own =
        may_inherit_ > 0 && !unshared_.contains(page) &&
        (heir || (tree.work().own_page(page).size() > size / 2 && donors_.insert(page).second));
    own ? split_own(tree, page, item.key) : split_now(tree, item.key);
  } else if ((full || spot.draining) && volunteers(serial_of(spot.bucket.id()), item, size)) {
    chores_[page] = {
        .root = tree.root(), .key = std::string(item.key), .urgent = size > urgent_leaf};
  }
}

void Editor::split_now(const Tree& tree, Key key) {
  auto [leaf, page] = tree.whole_leaf(key);
  const Contents contents(tree.work(), leaf, page);
  const std::vector<Item>& items = contents.items();
  if (leaf.donor != 0) drain(tree, leaf, items);
  leaf.donor = 0;

  for (const Leaf& added : divide(tree, leaf, choose_cuts(items, key))) {
    drain(tree, added, within(items, added.bounds));
    unshared_.insert(added.page);
  }
  unshared_.insert(leaf.page);
  chores_.erase(leaf.page);
}

void Editor::split_own(const Tree& tree, PageId page, Key key) {
  client::Work& work = tree.work();
  const auto header = Leaf::parse(page, work.find(object_id(page, header_serial)));
  if (!header) damaged();
  Leaf leaf = *header;
  if (leaf.donor != 0 && !heirs_.contains(page)) {
    // A view that begins now is later than the division, and so lists all that is left.
    const Page donor = client::Work(work.client()).read_page(leaf.donor);
    const Page own = work.own_page(leaf.donor);
    std::vector<Item> left;
    for (const Page* part : {&donor, &own}) collect(*part, leaf.bounds, left);
    drain(tree, leaf, left);
    leaf.donor = 0;
  }
  const Page own = work.own_page(page);
  std::vector<Item> items;
  collect(own, leaf.bounds, items);
  std::ranges::sort(items, {}, &Item::key);
  // An heir's page has only this transaction's items, so the rest are all in its donor.
  const PageId donor = leaf.donor != 0 ? leaf.donor : page;
  for (const Leaf& added : divide(tree, leaf, choose_cuts(items, key))) {
    drain(tree, added, within(items, added.bounds), donor);
    heirs_.insert(added.page);
    chores_[added.page] = {
        .root = tree.root(), .key = std::string(added.bounds.low), .is_new = true};
  }
}

}  // namespace strake::tree
