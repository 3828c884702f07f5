#pragma once
#include <map>

#include <boost/unordered/unordered_flat_set.hpp>

#include "tree/gaps.hpp"
#include "tree/upkeep.hpp"

namespace strake::tree {

// Makes one transaction's changes to any trees. A split would conflict with everyone else who is
// adding to the leaf, so it lets shared leaves spill, and notes them for upkeep after the commit.
class Editor {
 public:
  // With `beside_others`, a large load leaves others free to change the leaves that it splits.
  explicit Editor(bool beside_others = true) : may_inherit_(beside_others ? most_inherited : 0) {}

  [[nodiscard]] Tree create(client::Work& work, std::optional<PageId> at = {});
  // False, with nothing changed, if the key is there.
  bool insert(const Tree& tree, Key key, Value value);
  void assign(const Tree& tree, Key key, Value value);
  // Returns the value, if the key was there.
  std::optional<Value> erase(const Tree& tree, Key key);

  [[nodiscard]] std::vector<Chore> chores() const;
  [[nodiscard]] Gaps& gaps() { return gaps_; }

 private:
  // Each key that is added to an heir takes a lock on its donor.
  static constexpr std::size_t most_inherited = 1 << 16;

  void add(const Tree& tree, const Tree::Spot& spot, Item item);
  // Locks the whole leaf, and moves all of its items.
  void split_now(const Tree& tree, Key key);
  // Moves only the items that this transaction has written, and so locks no other key.
  void split_own(const Tree& tree, PageId page, Key key);

  boost::unordered_flat_set<PageId> unshared_;  // Leaves that it has made, or split.
  boost::unordered_flat_set<PageId> donors_;    // Shared leaves that split_own() has split,
  boost::unordered_flat_set<PageId> heirs_;     // and the new leaves whose donors those remain.
  std::size_t may_inherit_;                     // How many more keys may go into heirs.
  std::map<PageId, Chore> chores_;
  Gaps gaps_;
};

}  // namespace strake::tree
