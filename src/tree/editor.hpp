#pragma once
#include <map>

#include <boost/unordered/unordered_flat_set.hpp>

#include "tree/upkeep.hpp"

namespace strake::tree {

// Makes one transaction's changes to any trees. A split would conflict with everyone else who is
// adding to the leaf, so it lets shared leaves spill, and notes them for upkeep after the commit.
class Editor {
 public:
  [[nodiscard]] Tree create(client::Work& work, std::optional<PageId> at = {});
  // False, with nothing changed, if the key is there.
  bool insert(const Tree& tree, Key key, Value value);
  void assign(const Tree& tree, Key key, Value value);
  // Returns the value, if the key was there.
  std::optional<Value> erase(const Tree& tree, Key key);

  [[nodiscard]] std::vector<Chore> chores() const;

 private:
  void add(const Tree& tree, const Tree::Spot& spot, Item item);
  void split_now(const Tree& tree, Key key);

  boost::unordered_flat_set<PageId> unshared_;  // Leaves that it has made, or split.
  std::map<PageId, Chore> chores_;
};

}  // namespace strake::tree
