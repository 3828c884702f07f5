#pragma once
#include "tree/tree.hpp"

// Joins thin nodes to their neighbours, so that a tree's size and height follow its keys.
namespace strake::tree {

// Leaves that no merge may touch.
using Spared = HashSet<PageId>;

// Whether merge() has anything to do. In a view this locks nothing.
[[nodiscard]] bool can_merge(const Tree& tree, Key key, const Spared& spared);

// Merges the lowest node on the way to `key` that can be merged, and says whether there was one.
// It keeps the tree's rules, so it can commit alone.
bool merge(const Tree& tree, Key key, const Spared& spared);

}  // namespace strake::tree
