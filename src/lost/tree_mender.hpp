#pragma once
#include <map>
#include <set>

#include "lost/wreck.hpp"
#include "tree/leaf.hpp"

namespace strake::lost {

// Makes trees sound without their damaged pages. A lost leaf loses its keys. A lost branch loses
// none, since the nodes that were below it are found again by their keys' hashes.
class TreeMender {
 public:
  struct Hole {
    PageId root = 0;
    PageId page = 0;
    std::optional<unsigned> level;  // Zero for a leaf. A root's is unknown.
    std::string low;
    std::string high;
  };

  TreeMender(const Wreck& wreck, client::Work& update) : wreck_(wreck), update_(update) {}

  // Writes all that it takes in the update, and returns the leaves that have lost keys.
  [[nodiscard]] std::vector<Hole> mend();
  // After that: whether an index may have lost its name, its root and every key.
  [[nodiscard]] bool may_have_lost_an_index() const;

 private:
  // A node that no root leads to.
  struct Stray {
    PageId page = 0;
    unsigned level = 0;
    std::string low;
  };

  // The damaged pages of trees that no root has led to so far.
  [[nodiscard]] std::vector<PageId> astray() const;
  void walk_nameless_roots();
  void walk(const Hole& node);
  void walk_children(const Hole& node, const tree::Branch& branch);
  void fit_leaf(const Hole& node);
  [[nodiscard]] std::vector<Stray> find_strays() const;
  [[nodiscard]] bool belongs(PageId page, PageId root) const;
  void rebuild(Hole hole, std::span<const Stray> strays);
  [[nodiscard]] PageId empty_subtree(const Hole& hole, unsigned level);

  const Wreck& wreck_;
  client::Work& update_;
  std::set<PageId> roots_;
  HashSet<PageId> reached_;
  std::vector<Hole> lost_branches_;
  std::vector<Hole> lost_leaves_;
};

// The keys of a tree's leaves that are left, by their values, even below a lost branch.
[[nodiscard]] std::map<tree::Value, std::string> surviving_keys(const Wreck& wreck, PageId root);
// The names of indexes, by the pages of their roots.
[[nodiscard]] std::map<tree::Value, std::string> surviving_indexes(const Wreck& wreck);

}  // namespace strake::lost
