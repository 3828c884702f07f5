#pragma once
#include <string>

#include "tree/tree.hpp"

namespace strake::tree {

// The leaf that covers `key` may be too full, empty, or waiting for its items.
struct Chore {
  PageId root = 0;
  std::string key;
};

// Reshapes leaves in short transactions that yield to all others. The tree is right whether or not
// they commit, so failures are ignored: a later change to the leaf brings the chore back.
void keep_up(client::Client& client, std::vector<Chore> chores) noexcept;

}  // namespace strake::tree
