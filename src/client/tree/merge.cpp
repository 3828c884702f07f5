#include "tree/merge.hpp"

#include <variant>

#include <fmt/core.h>

#include "tree/reshape.hpp"

namespace strake::tree {
namespace {

using client::Work;

// What two nodes may hold together, so that the next few inserts do not split them again.
constexpr std::size_t merged_node = limits::page * 3 / 4;

// Two neighbours in a branch. One gives all that it has to the other.
struct Merge {
  Tree::Step parent;
  std::size_t giver = 0;
  std::size_t taker = 0;
};

// The only child of the root, which can take its place.
struct Collapse {
  Tree::Step child;
};

using Plan = std::variant<std::monostate, Merge, Collapse>;

// A `bare` node has next to nothing to move, so its neighbour's size is neither read nor locked.
std::optional<Merge> find_taker(Work& work, const Tree::Step& parent, Key key, std::size_t size,
                                bool bare, const Spared& spared = {}) {
  const std::size_t index = parent.branch.index_for(key);
  for (const std::size_t other : {index - 1, index + 1}) {
    if (other >= parent.branch.count() || spared.contains(parent.branch.page(other))) continue;
    if (bare || size + work.read_page(parent.branch.page(other)).size() <= merged_node) {
      return Merge{parent, index, other};
    }
  }
  return std::nullopt;
}

// Whether the leaf's items are all on its page, and all that is on its page is its own.
bool stands_alone(const Leaf& leaf, const Page& page) {
  std::vector<Item> items;
  collect(page, {}, items);
  return leaf.donor == 0 &&
         std::ranges::all_of(items, [&](const Item& item) { return leaf.bounds.covers(item.key); });
}

Leaf leaf_at(Work& work, PageId page) {
  const auto leaf = Leaf::parse(page, work.find_for_update(object_id(page, header_serial)));
  if (!leaf) damaged(fmt::format("leaf {}, which is to be merged, has no header", page));
  return *leaf;
}

std::optional<Merge> plan_for_leaf(Work& work, const Tree::Step& parent, Key key, const Page& page,
                                   const Spared& spared) {
  if (spared.contains(parent.branch.child_for(key))) return std::nullopt;
  const bool empty = page.lower_bound(first_bucket_serial) == page.count();
  auto merge = find_taker(work, parent, key, page.size(), empty, spared);
  if (!merge) return std::nullopt;
  // With no header, a system tree's first leaf would seem to cover every key. So it stays.
  if (parent.branch.page(merge->giver) < system_pages) std::swap(merge->giver, merge->taker);
  const PageId giver = parent.branch.page(merge->giver);
  return stands_alone(leaf_at(work, giver), work.read_page(giver)) ? merge : std::nullopt;
}

Plan plan(const Tree& tree, Key key, const Spared& spared) {
  Work& work = tree.work();
  const std::vector<Tree::Step> path = tree.path(key);
  const Branch& lowest = path.back().branch;
  const Page leaf = work.read_page(lowest.page(lowest.index_for(key)));
  if (leaf.size() <= thin_node || leaf.count() == 1) {
    if (const auto merge = plan_for_leaf(work, path.back(), key, leaf, spared)) return *merge;
  }
  for (std::size_t depth = path.size() - 1; depth > 0; --depth) {
    const auto& [page, branch] = path[depth];
    const std::size_t size = work.find(object_id(page, branch_serial)).value().bytes.size();
    const bool bare = branch.count() == 1;
    if (size > thin_node && !bare) continue;
    if (const auto merge = find_taker(work, path[depth - 1], key, size, bare)) return *merge;
  }
  if (path.size() > 1 && path.front().branch.count() == 1) return Collapse{path[1]};
  return {};
}

void merge_leaves(const Tree& tree, PageId from, PageId to) {
  Work& work = tree.work();
  const Leaf giver = leaf_at(work, from);
  Leaf taker = leaf_at(work, to);
  const Page page = work.read_page(from);
  std::vector<Item> items;
  collect(page, giver.bounds, items);
  move_items(tree, from, to, items);
  taker.bounds = giver.bounds.low < taker.bounds.low ? Bounds{giver.bounds.low, taker.bounds.high}
                                                     : Bounds{taker.bounds.low, giver.bounds.high};
  taker.save(work);
  work.erase(giver.header());
}

void merge_branches(const Tree& tree, const Branch& parent, std::size_t giver, std::size_t taker) {
  std::vector<Branch::Child> children;
  for (const std::size_t index : {std::min(giver, taker), std::max(giver, taker)}) {
    const auto node = tree.work().find_for_update(object_id(parent.page(index), branch_serial));
    if (!node) damaged(fmt::format("page {} lacks the branch to be merged", parent.page(index)));
    std::ranges::copy(Branch(node->bytes).children(), std::back_inserter(children));
  }
  save_branch(tree, parent.page(taker), parent.level() - 1, children);
  tree.work().erase(object_id(parent.page(giver), branch_serial));
}

void carry_out(const Tree& tree, const Merge& merge) {
  const auto& [page, parent] = merge.parent;
  if (parent.level() == 1) {
    merge_leaves(tree, parent.page(merge.giver), parent.page(merge.taker));
  } else {
    merge_branches(tree, parent, merge.giver, merge.taker);
  }
  std::vector<Branch::Child> children = parent.children();
  children[merge.taker].low = children[std::min(merge.giver, merge.taker)].low;
  children.erase(children.begin() + static_cast<std::ptrdiff_t>(merge.giver));
  save_branch(tree, page, parent.level(), children);
}

void carry_out(const Tree& tree, const Collapse& collapse) {
  const auto& [page, child] = collapse.child;
  save_branch(tree, tree.root(), child.level(), child.children());
  tree.work().erase(object_id(page, branch_serial));
}

}  // namespace

bool can_merge(const Tree& tree, Key key, const Spared& spared) {
  return !std::holds_alternative<std::monostate>(plan(tree, key, spared));
}

bool merge(const Tree& tree, Key key, const Spared& spared) {
  const Plan next = plan(tree, key, spared);
  if (const auto* merge = std::get_if<Merge>(&next)) carry_out(tree, *merge);
  if (const auto* collapse = std::get_if<Collapse>(&next)) carry_out(tree, *collapse);
  return !std::holds_alternative<std::monostate>(next);
}

}  // namespace strake::tree
