#pragma once
#include "model/limits.hpp"

namespace strake::tree {

// Beyond this, those who add to a leaf have it split.
inline constexpr std::size_t full_leaf = limits::page + (limits::page / 16);
// Upkeep that keeps up with them does so before it has grown to this.
inline constexpr std::size_t overdue_leaf = limits::page * 5 / 4;

}  // namespace strake::tree
