#pragma once
#include "model/limits.hpp"
#include "tree/tree.hpp"

// Joins thin nodes to their neighbours, so that a tree's size and height follow its keys.
namespace strake::tree {

// A node that is no larger than this is worth merging.
inline constexpr std::size_t thin_node = limits::page / 4;

// Leaves that no merge may touch.
using Spared = HashSet<PageId>;

// Whether merge() has anything to do. In a view this locks nothing.
[[nodiscard]] bool can_merge(const Tree& tree, Key key, const Spared& spared);

// Merges the lowest node on the way to `key` that can be merged, and says whether there was one.
// It keeps the tree's rules, so it can commit alone.
bool merge(const Tree& tree, Key key, const Spared& spared);

}  // namespace strake::tree
