#pragma once
#include <memory>
#include <string>

#include "model/limits.hpp"
#include "tree/tree.hpp"

namespace strake::tree {

// Beyond this, a leaf is split before the commit, whoever else is using it.
inline constexpr std::size_t spilled_leaf = 256 * limits::kib;
static_assert(spilled_leaf * 8 <= limits::spilled_page, "concurrent inserters need room too");

// The leaf that covers `key` may be too full, too thin, or waiting for its items.
struct RebalanceTask {
  PageId root = 0;
  std::string key;
  bool is_new = false;   // It has just been split off, and so is not to be merged again.
  bool is_heir = false;  // Its page was empty then, and no keys were known to be coming.
  PageId crowded = 0;    // If not zero, a leaf that many may come to split. They take turns.
  bool urgent = false;   // It has grown so far that whoever adds to it must wait for this task.
  bool recurs = false;   // Others add to it all the time, so it is not worth a second try.
  // If not zero, keys were pouring into the leaf, whose page had this size. It waits while that
  // grows.
  std::size_t last_size = 0;
  Time not_before = Time::min();
  std::span<const Item> coming{};  // Sorted keys, from `key` on, that it is to make room for.
};

// Reshapes leaves in short transactions that yield to all others. The tree is right whether or not
// they commit, so failures are ignored: a later change to the leaf, or a scan, brings the task
// back. Returns the tasks that gave way, or that are to wait.
std::vector<RebalanceTask> rebalance(client::Client& client,
                                     std::vector<RebalanceTask> tasks) noexcept;

struct EndTurn {
  void operator()(client::Work* turn) const;  // Leaves last_waits() as it is.
};
// The right to split a tree's overfull leaves, while others who need room there wait.
using Turn = std::unique_ptr<client::Work, EndTurn>;

// Like rebalance(), for one tree's tasks with keys coming. It awaits its turn, and then tries for a
// while those that are still needed. If that makes no room, the caller is to split the leaves
// itself, and gets the turn to keep until it has committed.
[[nodiscard]] std::optional<Turn> split_ahead(client::Client& client,
                                              std::vector<RebalanceTask> tasks);

// The likely leaf for a key, for a transaction that is about to lock all of it. If an earlier split
// has left it holding too many keys, an update has it split first.
[[nodiscard]] std::optional<PageId> tidy_leaf(const Tree& tree, Key key);

}  // namespace strake::tree
