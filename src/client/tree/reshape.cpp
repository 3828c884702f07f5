#include "tree/reshape.hpp"

#include <numeric>

#include "model/limits.hpp"

namespace strake::tree {
namespace {

using Child = Branch::Child;

// Cuts `all` into runs that each fit a page. Growth at the end is likely to go on there, so then
// the runs are nearly full; otherwise they are even, and leave room.
template <class T, class Footprint>
std::vector<std::span<const T>> cut(std::span<const T> all, bool ascending, Footprint footprint) {
  const std::size_t total =
      std::transform_reduce(all.begin(), all.end(), std::size_t{0}, std::plus(), footprint);
  if (total <= limits::page) return {all};
  const std::size_t roomy = limits::page * 3 / 4;
  const std::size_t pieces = (total + roomy - 1) / roomy;
  const std::size_t target = ascending ? limits::page * 7 / 8 : (total / pieces) + 1;

  std::vector<std::span<const T>> runs;
  while (!all.empty()) {
    std::size_t count = 0;
    for (std::size_t size = 0; count < all.size() && size < target;)
      size += footprint(all[count++]);
    runs.push_back(all.first(count));
    all = all.subspan(count);
  }
  return runs;
}

// The shortest key that is above `low` and at most `high`.
Key between(Key low, Key high) {
  return high.substr(0, std::ranges::mismatch(low, high).in2 - high.begin() + 1);
}

// Adds neighbouring leaves to the branches above them.
void graft(const Tree& tree, std::vector<Child> added) {
  const Key key = added.front().low;
  for (auto path = tree.path(key); !added.empty(); path.pop_back()) {
    const auto& [page, branch] = path.back();
    std::vector<Child> children = branch.children();
    const auto after = children.begin() + static_cast<std::ptrdiff_t>(branch.index_for(key)) + 1;
    const bool ascending = after == children.end();
    children.insert(after, added.begin(), added.end());
    added = spread(tree, page, branch.level(), std::move(children), ascending);
  }
}

}  // namespace

void save_branch(const Tree& tree, PageId page, unsigned level, std::span<const Child> children) {
  tree.work().fingers().lift();
  tree.work().routes().note_reshaped();
  tree.work().put(object_id(page, branch_serial), Kind::internal,
                  Branch::build(level, page == tree.root(), children).bytes());
}

std::vector<Child> spread(const Tree& tree, PageId page, unsigned level,
                          std::vector<Child> children, bool ascending) {
  for (;; ++level) {
    const auto runs = cut<Child>(children, ascending, Branch::footprint);
    const bool grows = page == tree.root() && runs.size() > 1;
    std::vector<Child> added;
    for (const auto& run : runs) {
      const bool stays = !grows && &run == runs.data();
      const PageId home = stays ? page : tree.fresh_node();
      save_branch(tree, home, level, run);
      if (!stays) added.push_back({run.front().low, home});
    }
    if (!grows) return added;
    children = std::move(added);
  }
}

std::vector<Key> choose_cuts(std::span<const Item> items, Key newest) {
  if (items.empty()) return {};
  const bool rising = newest >= items[items.size() * 7 / 8].key;
  const bool falling = !rising && newest < items[items.size() / 8].key;
  const std::vector<Item> reversed(items.rbegin(), falling ? items.rend() : items.rbegin());
  const auto runs =
      cut<Item>(falling ? reversed : items, rising || falling, std::mem_fn(&Item::footprint));
  std::vector<Key> cuts;
  for (std::size_t i = 1; i < runs.size(); ++i) {
    const auto [low, high] = std::minmax(runs[i - 1].back().key, runs[i].front().key);
    cuts.push_back(between(low, high));
  }
  std::ranges::sort(cuts);
  return cuts;
}

std::vector<Key> choose_cuts_in_groups(std::span<const Item> items, Key newest) {
  const auto after = std::ranges::upper_bound(items, newest, {}, &Item::key);
  if (after - items.begin() < 2) return choose_cuts(items, newest);
  const std::size_t usual = between(after[-2].key, after[-1].key).size();
  const auto last = std::adjacent_find(after - 1, items.end(), [&](Item low, Item high) {
    return 2 * between(low.key, high.key).size() < usual;
  });
  // Keys that rise are in the upper half of their group.
  if (last == items.end() || last - after > after - items.begin())
    return choose_cuts(items, newest);
  std::vector<Key> cuts = choose_cuts({items.begin(), last + 1}, newest);
  cuts.push_back(between(last[0].key, last[1].key));
  std::ranges::copy(choose_cuts({last + 1, items.end()}, items.back().key),
                    std::back_inserter(cuts));
  return cuts;
}

std::vector<Leaf> divide(const Tree& tree, const Leaf& leaf, std::span<const Key> cuts) {
  if (cuts.empty()) return {};
  std::vector<Leaf> leaves;
  std::vector<Child> children;
  for (std::size_t i = 0; i < cuts.size(); ++i) {
    const Key high = i + 1 < cuts.size() ? cuts[i + 1] : leaf.bounds.high;
    leaves.push_back({tree.fresh_node(), leaf.page, {cuts[i], high}});
    children.push_back({cuts[i], leaves.back().page});
  }
  graft(tree, std::move(children));
  for (const Leaf& added : leaves) added.save(tree.work());
  Leaf{leaf.page, leaf.donor, {leaf.bounds.low, cuts.front()}}.save(tree.work());
  return leaves;
}

void move_items(const Tree& tree, PageId from, PageId to, std::span<const Item> items) {
  client::Work& work = tree.work();
  std::vector<std::pair<Serial, Key>> moves;
  moves.reserve(items.size());
  for (const Item& item : items)
    moves.emplace_back(Bucket::serial_for(tree.root(), item.key), item.key);
  // Locks are cheapest to take together, and in order, which is how a page gives its items.
  if (constexpr auto serial = &std::pair<Serial, Key>::first;
      !std::ranges::is_sorted(moves, {}, serial)) {
    std::ranges::sort(moves, {}, serial);
  }
  std::vector<ObjectId> ids;
  ids.reserve(2 * moves.size());
  for (const PageId page : {from, to}) {
    for (const auto& [serial, key] : moves) ids.push_back(object_id(page, serial));
  }
  work.prefetch(ids);
  std::vector<std::optional<Object>> stored(ids.size());
  work.find_prefetched(ids, stored);

  // Writing many at once spares the program's threads, which need the same mutex.
  constexpr std::size_t most_at_once = 128;
  std::vector<client::WriteSet::Write> additions;
  std::vector<client::WriteSet::Write> removals;
  const auto write = [&] {
    work.write_all(to, additions);
    work.write_all(from, removals);
    additions.clear();
    removals.clear();
  };
  for (std::size_t i = 0; i < moves.size(); ++i) {
    const bool shares_bucket = i > 0 && ids[i - 1] == ids[i];
    if (shares_bucket || additions.size() == most_at_once) write();
    const auto bucket = [&](std::size_t index) {
      return Bucket(ids[index], shares_bucket ? work.find(ids[index]) : stored[index]);
    };
    const Key key = moves[i].second;
    const Bucket old = bucket(i);
    const auto value = old.find(key);
    if (!value) continue;
    additions.push_back(bucket(moves.size() + i).with(work, key, value));
    removals.push_back(old.with(work, key, std::nullopt));
  }
  write();
}

void drain(const Tree& tree, Leaf leaf, std::span<const Item> items) {
  move_items(tree, std::exchange(leaf.donor, 0), leaf.page, items);
  leaf.save(tree.work());
}

}  // namespace strake::tree
