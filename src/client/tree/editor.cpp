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

}  // namespace

Tree Editor::create(client::Work& work, std::optional<PageId> at) {
  const Tree tree = Tree::create(work, at);
  unshared_.insert(tree.whole_leaf({}).leaf.page);
  return tree;
}

bool Editor::divide_crowded(client::Client& client, const Tree& tree, const Placement& placement,
                            std::span<const Item> batch) {
  std::optional<Leaf> last;
  for (const Placement::Share& share : placement.shares()) {
    if (tree.work().page_size(share.page) + share.bytes <= spilled_leaf) continue;
    if (last && last->bounds.covers(share.first)) continue;
    const Leaf& leaf = last.emplace(tree.leaf(share.first, share.page));
    // It begins once the header is locked, so it sees every key that the donor still has.
    client::Work view(client);
    const Contents contents(view, leaf, view.read_page(leaf.page));
    if (leaf.donor != 0) drain(tree, leaf, contents.left_with_donor(leaf.bounds));
    const std::vector<Key> cuts = choose_cuts(contents.with(leaf.bounds, batch), share.last);
    for (const Leaf& added : divide(tree, leaf, cuts)) {
      chores_[added.page] = {
          .root = tree.root(), .key = std::string(added.bounds.low), .is_new = true};
    }
  }
  return last.has_value();
}

std::vector<std::pair<PageId, Key>> Editor::lock(const Tree& tree, const Placement& placement,
                                                 std::span<const Key> keys) {
  std::vector<std::pair<PageId, Key>> leaves;
  if (keys.size() > most_keys_locked) return leaves;
  std::vector<ObjectId> ids;
  const auto want = [&](PageId page, Key key) {
    ids.push_back(object_id(page, Bucket::serial_for(tree.root(), key)));
  };
  std::vector<std::pair<Key, PageId>> guesses;
  std::vector<Key> unplaced;
  std::ranges::copy_if(keys, std::back_inserter(unplaced),
                       [&](Key key) { return placement.share_of(key) == nullptr; });
  const std::vector<PageId> likely = tree.likely_leaves(unplaced);
  for (auto next_likely = likely.begin(); const Key key : keys) {
    const Placement::Share* share = placement.share_of(key);
    const PageId page = share != nullptr ? share->page : *next_likely++;
    if (guesses.empty() || guesses.back().second != page) {
      ids.push_back(object_id(page, header_serial));
    }
    guesses.emplace_back(key, page);
    want(page, key);
  }
  if (!ids.empty()) tree.work().prefetch(std::exchange(ids, {}));

  // Only the headers say where else a key may be.
  std::optional<Leaf> leaf;
  for (const auto& [key, page] : guesses) {
    if (!leaf || !leaf->bounds.covers(key)) {
      leaf = tree.leaf(key, page);
      leaves.emplace_back(leaf->page, key);
    }
    if (leaf->page != page) want(leaf->page, key);
    if (leaf->donor != 0) want(leaf->donor, key);
  }
  if (!ids.empty()) tree.work().prefetch(ids);
  return leaves;
}

void Editor::set(const Tree& tree, const Tree::Spot& spot, Key key, std::optional<Value> value) {
  if (!spot.value) {
    if (value) add(tree, spot, {key, *value});
    return;
  }
  spot.bucket.save(tree.work(), key, value);
  if (!value && may_need_merging(tree.work(), spot.bucket.id(), key)) {
    chores_[page_of(spot.bucket.id())] = {tree.root(), std::string(key)};
  }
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
    chores_[page] = {
        .root = tree.root(), .key = std::string(item.key), .urgent = size > urgent_leaf};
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
  split_trees_.insert(tree.root());
  chores_.erase(leaf.page);
}

}  // namespace strake::tree
