#pragma once
#include <functional>

#include <strake/errors.hpp>

#include "tree/cursor.hpp"

namespace strake::dump {

// Gives a view of a tree's items to `each`, in order. It carries on past damage, and gives `lost`
// the range of keys that this hides. Neither may throw Corrupt.
void for_each_readable_item(const tree::Tree& tree,
                            const std::function<void(const tree::Item&)>& each,
                            const std::function<void(const tree::Bounds&, const Corrupt&)>& lost);

}  // namespace strake::dump
