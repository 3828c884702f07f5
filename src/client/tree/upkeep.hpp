#pragma once
#include <string>

#include "tree/tree.hpp"

namespace strake::tree {

// The leaf that covers `key` may be too full, too thin, or waiting for its items.
struct Chore {
  PageId root = 0;
  std::string key;
  bool is_new = false;  // It has just been split off, and so is not to be merged again.
  PageId crowded = 0;   // If not zero, a leaf that many may come to split. They take turns.
  bool urgent = false;  // It has grown so far that whoever adds to it must wait for this chore.
  bool recurs = false;  // Others add to it all the time, so it is not worth a second try.
  std::span<const Item> coming{};  // Sorted keys, from `key` on, that it is to make room for.
};

// Reshapes leaves in short transactions that yield to all others. The tree is right whether or not
// they commit, so failures are ignored: a later change to the leaf, or a scan, brings the chore
// back. Returns the chores that gave way.
std::vector<Chore> keep_up(client::Client& client, std::vector<Chore> chores) noexcept;

// Likewise for chores with keys coming, which it tries again for a while.
void split_ahead(client::Client& client, std::vector<Chore> chores);

// The likely leaf for a key, for a transaction that is about to lock all of it. If an earlier split
// has left it holding too many keys, an update has it split first.
[[nodiscard]] std::optional<PageId> tidy_leaf(const Tree& tree, Key key);

}  // namespace strake::tree
