#pragma once
#include <map>

#include <boost/unordered/unordered_flat_set.hpp>

#include "tree/room.hpp"

namespace strake::tree {

// Makes one transaction's changes to any trees. A split would conflict with everyone else who is
// adding to the leaf, so it lets shared leaves spill, and notes them for upkeep after the commit.
class Editor {
 public:
  [[nodiscard]] Tree create(client::Work& work, std::optional<PageId> at = {});
  // Divides the shared leaves that a sorted batch would spill too far, and says whether there were
  // any. It locks their headers and no more, so it conflicts with nobody who only adds other keys.
  bool divide_crowded(client::Client& client, const Tree& tree, const Placement& placement,
                      std::span<const Item> batch);
  // Locks sorted keys, and their leaves' headers, in a round trip or two. Returns those leaves,
  // each with its first key.
  static std::vector<std::pair<PageId, Key>> lock(const Tree& tree, const Placement& placement,
                                                  std::span<const Key> keys);
  // Sets the key that was located at `spot`, or with no value erases it.
  void set(const Tree& tree, const Tree::Spot& spot, Key key, std::optional<Value> value);

  [[nodiscard]] bool has_split(PageId root) const { return split_trees_.contains(root); }
  [[nodiscard]] std::vector<Chore> chores() const;

 private:
  void add(const Tree& tree, const Tree::Spot& spot, Item item);
  void split_now(const Tree& tree, Key key);

  boost::unordered_flat_set<PageId> unshared_;  // Leaves that it has made, or split.
  boost::unordered_flat_set<PageId> split_trees_;
  std::map<PageId, Chore> chores_;
};

}  // namespace strake::tree
