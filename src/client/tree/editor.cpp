#include "tree/editor.hpp"

#include <fmt/core.h>
#include <strake/limits.hpp>

#include "model/limits.hpp"
#include "tree/merge.hpp"
#include "tree/reshape.hpp"

namespace strake::tree {
namespace {

// Beyond this, upkeep has fallen behind the inserters, so they wait for it.
constexpr std::size_t urgent_leaf = spilled_leaf / 4;
// Beyond this they all do, and not only the volunteers.
constexpr std::size_t swollen_leaf = limits::spilled_page / 4;

// Each split of a leaf that keys pour into holds up all its inserters, so it is split only at this.
constexpr std::size_t poured_leaf = 2 * limits::page;

// Whether an update may leave the leaf to upkeep, having added `own` of its bytes. Those who add a
// few keys come in crowds, and would only defeat one another if they all tried to split it first.
bool may_spill(std::size_t size, std::size_t own) {
  return size <= spilled_leaf || (own <= limits::page && size <= 2 * swollen_leaf);
}

// The drafted keys of a leaf that must be split for them are all traded, at a cost to the server.
constexpr std::size_t most_crowded = 100'000;
static_assert(most_crowded < client::Absences::most_in_a_leaf);
// An update locks each leaf that is split off for its batches, and with many more than these bytes
// fill, it would go on to lock every index. Leaves that it makes itself take no locks.
constexpr std::size_t most_batch_bytes = 40 * limits::mib;

// Everyone who adds to a full leaf could split it, and would if a slow reader prevented that.
// The key's hash picks about one of them for each eighth by which it grows, or each page.
bool volunteers(Serial hash, const Item& item, std::size_t page_size) {
  return page_size > swollen_leaf ||
         hash % (std::clamp(page_size, limits::page, urgent_leaf) / 8) < item.footprint();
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

void Editor::destroy(const Tree& tree) {
  tree.destroy();
  for (const Item& item : draft_.list(tree.root(), {}).items) {
    draft_.change(tree, item.key, std::nullopt);
  }
}

std::optional<Value> Editor::find(const Tree& tree, Key key) const {
  const auto drafted = draft_.find(tree.root(), key);
  return drafted ? drafted : tree.find(key);
}

bool Editor::insert(const Tree& tree, Key key, Value value) {
  if (draft_.find(tree.root(), key)) return false;
  const Tree::Spot spot = tree.locate(key, intent());
  if (spot.value) return false;
  tree.work().intend_to_write();
  add(tree, spot, {key, value});
  return true;
}

template <class Each>
void Editor::for_each_spot(const Tree& tree, std::span<const Item> items, bool pinned, Each each) {
  std::vector<Key> keys;
  Tree::Spots spots;
  // A batch at a time, since its own splits change where the later keys go.
  while (!items.empty()) {
    keys.resize(std::min(items.size(), limits::seeks_per_fetch));
    std::ranges::transform(items.first(keys.size()), keys.begin(), &Item::key);
    if (keys.size() > 1) tree.prefetch(keys, pinned ? Tree::Intent::place : intent());
    for (std::span<const Key> rest = keys; !rest.empty();) {
      tree.locate_some(rest, pinned ? Tree::Intent::place : intent(), spots);
      const std::uint64_t upheavals = upheavals_;
      for (std::size_t i = 0; i < spots.size() && upheavals == upheavals_; ++i) {
        if (!each(items.front(), spots[i])) return;
        items = items.subspan(1);
        rest = rest.subspan(1);
      }
    }
  }
}

// Leaves that are split before their keys are locked need no trades.
void Editor::split_for_batch(const Tree& tree, std::span<const Item> items) {
  const std::size_t bytes = footprint_of(items);
  if (!drafts_ || bytes <= spilled_leaf || reshaped_.contains(tree.root()) ||
      tree.work().has_made(tree.root())) {
    return;
  }
  batch_bytes_ += bytes;
  if (batch_bytes_ > most_batch_bytes) return;
  std::ignore = make_room(tree, items);
  turn_.reset();  // Others must not wait for it while the program runs.
}

std::optional<Key> Editor::insert_all(const Tree& tree, std::vector<Item> items) {
  if (items.empty()) return std::nullopt;
  sort_by_key(items);
  const auto twice = std::ranges::adjacent_find(items, {}, &Item::key);
  if (twice != items.end()) return twice->key;
  split_for_batch(tree, items);
  std::optional<Key> taken;
  for_each_spot(tree, items, /*pinned=*/false, [&](const Item& item, const Tree::Spot& spot) {
    if (spot.value || draft_.find(tree.root(), item.key)) {
      taken = item.key;
    } else {
      if (&item == items.data()) tree.work().intend_to_write();
      add(tree, spot, item);
    }
    return !taken;
  });
  return taken;
}

void Editor::assign(const Tree& tree, Key key, Value value) {
  if (draft_.find(tree.root(), key)) {
    tree.work().intend_to_write();
    draft_.change(tree, key, value);
  } else if (const Tree::Spot spot = tree.locate(key); spot.value) {
    spot.bucket.save(tree.work(), key, value);
  } else {
    tree.work().intend_to_write();
    add(tree, spot, {key, value});
  }
}

std::optional<Value> Editor::erase(const Tree& tree, Key key) {
  if (const auto drafted = draft_.find(tree.root(), key)) {
    tree.work().intend_to_write();
    draft_.change(tree, key, std::nullopt);
    return drafted;
  }
  const Tree::Spot spot = tree.locate(key);
  if (!spot.value) return std::nullopt;
  spot.bucket.save(tree.work(), key, std::nullopt);
  if (may_need_merging(tree.work(), spot.bucket.id(), key)) {
    tasks_[page_of(spot.bucket.id())] = {tree.root(), std::string(key)};
  }
  return spot.value;
}

std::vector<RebalanceTask> Editor::tasks() const {
  std::vector<RebalanceTask> all;
  all.reserve(tasks_.size());
  for (const auto& [page, task] : tasks_) all.push_back(task);
  return all;
}

void Editor::add(const Tree& tree, const Tree::Spot& spot, Item item) {
  if (spot.pinned) return put(tree, spot, item);
  draft_.add(tree, item, {spot.bucket.id(), spot.draining, spot.has_header});
  auto& [keys, bytes] = drafted_[page_of(spot.bucket.id())];
  ++keys;
  bytes += item.footprint();
  if (bytes > spilled_leaf) crowded_ += std::exchange(keys, 0);
  drafts_ = drafts_ && std::min(crowded_, draft_.count()) <= most_crowded;
  if (!drafts_) place_all(tree.work());
}

void Editor::place_all(client::Work& work) {
  for (const PageId root : draft_.roots()) place({work, root}, {});
}

void Editor::place(client::Work& work) {
  place_all(work);
  // Room may have been made for keys that were then undone.
  for (const RebalanceTask& task : tasks_if_aborted_) {
    const std::optional<PageId> leaf = Tree(work, task.root).likely_leaf(task.key);
    if (leaf && !added_.contains(*leaf)) tasks_.try_emplace(*leaf, task);
  }
}

void Editor::place(const Tree& tree, const Bounds& bounds) {
  const auto [items, homes] = draft_.list(tree.root(), bounds);
  const bool room_made = !reshaped_.contains(tree.root()) && make_room(tree, items);
  const auto place_at = [&](const Item& item, const Tree::Spot& spot) {
    if (spot.value) {
      damaged(fmt::format("leaf {} of root {} has a key that was locked as absent",
                          page_of(spot.bucket.id()), tree.root()));
    }
    draft_.change(tree, item.key, std::nullopt);  // First, or it would count twice in the limit.
    put(tree, spot, item, room_made);
    return true;
  };
  // A key goes where it was found absent, unless that leaf may have been split since.
  std::vector<Item> displaced;
  const std::uint64_t upheavals = ++upheavals_;
  for (std::size_t i = 0; i < items.size(); ++i) {
    const auto [id, draining, has_header] = homes[i];
    std::optional<Object> stored;
    if (has_header && room_made && upheavals == upheavals_ &&
        tree.work().pin_and_find(id, stored)) {
      const Bucket bucket(id, stored);
      place_at(items[i], {bucket, bucket.find(items[i].key), draining});
    } else {
      displaced.push_back(items[i]);
    }
  }
  for_each_spot(tree, displaced, /*pinned=*/true, place_at);
}

bool Editor::make_room(const Tree& tree, std::span<const Item> items) {
  std::vector<RebalanceTask> tasks;
  while (!items.empty()) {
    const std::optional<PageId> leaf = tree.likely_leaf(items.front().key);
    const std::size_t before = leaf ? tree.work().page_size(*leaf) : 0;
    std::size_t size = before;
    std::size_t count = 0;
    do {
      size += items[count++].footprint();
    } while (count < items.size() && tree.likely_leaf(items[count].key) == leaf);
    const std::span coming = items.first(count);
    items = items.subspan(count);
    // Batches fill a leaf faster than upkeep can empty it, so they wait sooner than a few keys.
    const bool few = count == 1 || size - before <= limits::page / 4;
    if (few ? may_spill(size, size - before) : size <= spilled_leaf) continue;

    tasks.push_back({.root = tree.root(),
                     .key = std::string(coming.front().key),
                     .is_new = true,
                     .crowded = leaf.value_or(0),
                     .coming = coming});
    for (std::size_t passed = 0; const Item& item : coming) {  // A key in each new leaf.
      passed += item.footprint();
      if (passed < limits::page / 3) continue;
      tasks_if_aborted_.push_back({tree.root(), std::string(item.key)});
      passed = 0;
    }
  }
  if (tasks.empty()) return true;
  turn_.reset();  // Or it might wait for itself.
  turn_ = split_ahead(tree.work().client(), std::move(tasks));
  return !turn_.has_value();
}

void Editor::put(const Tree& tree, const Tree::Spot& spot, Item item, bool room_made) {
  gaps_.fill(tree.root(), item.key);
  spot.bucket.save(tree.work(), item.key, item.value);
  const PageId page = page_of(spot.bucket.id());
  tree.work().routes().note_placed(tree.root(), serial_of(spot.bucket.id()), page);
  const std::size_t size = tree.work().page_size(page);
  const bool full = size > full_leaf;
  const std::size_t own = added_[page] += item.footprint();
  // With the turn, others are waiting for it to split the leaf.
  const bool spills =
      turn_ ? size <= spilled_leaf : may_spill(room_made ? std::min(own, size) : size, own);
  if (!spills || (full && unshared_.contains(page))) {
    split_now(tree, item.key);
  } else if ((full || spot.draining) && volunteers(serial_of(spot.bucket.id()), item, size)) {
    const auto sighting = tree.work().routes().recall(tree.root(), item.key);
    const bool splitting = tree.is_splitting();
    // One that has filled the leaf by itself cannot count on others to come after it.
    const bool busy = own <= limits::page / 2 && (sighting ? sighting->busy : splitting);
    if (busy && (!full || (splitting && spot.draining && size < poured_leaf))) return;
    const bool urgent = size > urgent_leaf;
    tasks_[page] = {.root = tree.root(),
                    .key = std::string(item.key),
                    .is_new = busy,
                    .crowded = busy || urgent ? page : 0,
                    .urgent = urgent,
                    .recurs = busy};
  }
}

void Editor::split_now(const Tree& tree, Key key) {
  reshaped_.insert(tree.root());
  ++upheavals_;
  auto [leaf, page] = tree.whole_leaf(key);
  Contents contents(tree.work(), leaf, page);
  const std::span items = contents.sorted();
  if (leaf.donor != 0) drain(tree, leaf, items);
  leaf.donor = 0;

  for (const Leaf& added : divide(tree, leaf, choose_cuts(items, key))) {
    drain(tree, added, within(items, added.bounds));
    unshared_.insert(added.page);
  }
  unshared_.insert(leaf.page);
  tasks_.erase(leaf.page);
}

}  // namespace strake::tree
