#pragma once
#include <string>

#include "tree/tree.hpp"

namespace strake::tree {

// The leaf that covers `key` may be too full, too thin, or waiting for its items.
struct Chore {
  PageId root = 0;
  std::string key;
  std::span<const Item> incoming{};  // Sorted items to leave room for, if they fall in the leaf.
  bool is_new = false;  // It has just been split off, perhaps for items that are yet to come.
  bool urgent = false;  // It has grown so far that whoever adds to it must wait for its split.
};

// Reshapes leaves in short transactions that yield to all others. The tree is right whether or not
// they commit, and a later change to a leaf brings its chore back. Returns those that gave way.
std::vector<Chore> keep_up(client::Client& client, std::vector<Chore> chores);

}  // namespace strake::tree
