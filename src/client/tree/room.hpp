#pragma once
#include "tree/upkeep.hpp"

namespace strake::tree {

// A transaction that changes more of a tree's keys than this splits leaves by itself, as it goes.
// Its new leaves need no locks to read, which keeps it within a connection's limit on those.
inline constexpr std::size_t most_keys_locked = 500'000;

// The leaves that a sorted batch of keys fell in when someone looked. It is a hint.
class Placement {
 public:
  struct Share {
    PageId page = 0;
    Key first;  // These point into the batch.
    Key last;
    std::size_t bytes = 0;  // What the batch adds to the leaf.
  };

  Placement() = default;
  Placement(const Tree& tree, std::span<const Item> batch);

  [[nodiscard]] const std::vector<Share>& shares() const { return shares_; }
  // The last share that begins at or before the key, if any.
  [[nodiscard]] const Share* share_of(Key key) const;
  [[nodiscard]] std::optional<PageId> leaf_of(Key key) const {
    const Share* share = share_of(key);
    return share != nullptr ? std::optional(share->page) : std::nullopt;
  }

 private:
  std::vector<Share> shares_;
};

// Splits the leaves that a sorted batch of new items would overfill, before they are inserted, in
// transactions that yield. The inserter then changes no leaf's bounds, and so conflicts with nobody
// who wants other keys. If `patient`, it tries for a while on leaves that others are using.
//
// Returns where the items now go, or nothing for a batch that is too small or large to need that.
// Adds to `undo` the chores that remove the new leaves if the items never come.
[[nodiscard]] Placement make_room(client::Client& client, PageId root, std::span<const Item> batch,
                                  bool patient, std::vector<Chore>& undo);

}  // namespace strake::tree
