#pragma once
#include "tree/tree.hpp"

// The steps that change a tree's shape. Each keeps the tree's rules, so each can commit alone.
// The transaction must have locked the header of any leaf that it passes.
namespace strake::tree {

// Stores a branch, in several pages if need be, and returns those that its parent must add. A root
// gains levels instead. The one step that is only part of a change.
std::vector<Branch::Child> spread(const Tree& tree, PageId page, unsigned level,
                                  std::vector<Branch::Child> children, bool ascending);

// Where to cut the sorted items of a leaf so that the pieces fit their pages with room to grow.
// `newest` is the key that overfilled it. Points into the items; empty if they fit already.
[[nodiscard]] std::vector<Key> choose_cuts(std::span<const Item> items, Key newest);
// Likewise, with a cut after the keys that share a long prefix with `newest`, if others follow
// them. Keys that rise within that prefix then come at a leaf's end, and no split moves the others
// again.
[[nodiscard]] std::vector<Key> choose_cuts_in_groups(std::span<const Item> items, Key newest);

// Gives the keys from each cut on to a new leaf, whose donor is this one. Moves no item, and so
// locks none. If the leaf has a donor of its own, it keeps that, which must have none of those
// keys.
std::vector<Leaf> divide(const Tree& tree, const Leaf& leaf, std::span<const Key> cuts);

// Moves items from the leaf's donor, and forgets the donor. `items` has every key that is left
// there: none can be added once the division has committed.
void drain(const Tree& tree, Leaf leaf, std::span<const Item> items);

// Parts of those steps, and of a merge.
void move_items(const Tree& tree, PageId from, PageId to, std::span<const Item> items);
void save_branch(const Tree& tree, PageId page, unsigned level,
                 std::span<const Branch::Child> children);

}  // namespace strake::tree
