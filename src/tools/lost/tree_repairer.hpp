#pragma once
#include <map>
#include <set>

#include "lost/salvage_view.hpp"
#include "tree/leaf.hpp"

namespace strake::lost {

// Makes trees sound without their damaged pages. A lost leaf loses the keys on its page. A lost
// branch loses none: its tree is taken apart, and built anew from all that its keys' hashes show
// to be its own.
class TreeRepairer {
 public:
  // A range of a tree's keys.
  struct Hole {
    PageId root = 0;
    std::string low;
    std::string high;
  };

  TreeRepairer(const SalvageView& salvage_view, client::Work& update)
      : salvage_view_(salvage_view), update_(update) {}

  // Writes the trees' nodes in the update, and returns the ranges that may have lost keys.
  [[nodiscard]] std::vector<Hole> mend();
  // After that: whether an index may have lost its name,
  [[nodiscard]] bool may_have_lost_a_name() const;
  // and whether it may have lost its root and every key too.
  [[nodiscard]] bool may_have_lost_an_index() const;
  // Once the damaged pages are erased, takes in the keys that lost leaves had left in their donors.
  void recover_bequests();

 private:
  struct Node {
    PageId page = 0;
    unsigned level = 0;  // Zero for a leaf.
    std::string low;
  };
  // Subtrees in which no branch is lost. So none overlaps another.
  using Pieces = std::vector<Node>;
  // An item in a donor.
  struct Bequest {
    PageId root = 0;
    PageId donor = 0;
    std::string key;
    tree::Value value = 0;
  };

  [[nodiscard]] std::set<PageId> known_roots() const;
  [[nodiscard]] bool has_all_branches(PageId page) const;
  [[nodiscard]] std::vector<Node> nodes_of(const Node& piece) const;
  void take_apart(PageId page, Pieces& pieces);
  [[nodiscard]] Pieces take_strays();
  void place(Node piece);
  void discard(std::span<const Node> nodes);
  void build(PageId root, Pieces pieces);
  void fit_tree(PageId root);
  void fit_branch(PageId page, const Hole& range);
  void fit_leaf(PageId page, const Hole& range);

  const SalvageView& salvage_view_;
  client::Work& update_;
  std::map<PageId, Pieces> broken_;  // By their roots.
  HashSet<PageId> seen_;
  std::set<PageId> unplaced_;   // Damaged pages of trees, of which it is unknown what they were.
  bool unplaced_heir_ = false;  // Whether an empty leaf with a damaged donor fitted no tree.
  std::vector<Hole> holes_;
  std::vector<Hole> gaps_;  // The ranges of leaves that were not found again: empty or damaged.
  std::vector<Bequest> bequests_;
};

// The item points into the page.
[[nodiscard]] bool is_of_tree(const Page& page, const tree::Item& item, PageId root);

// The keys of a tree's leaves that are left, by their values, even below a lost branch.
[[nodiscard]] std::map<tree::Value, std::string> surviving_keys(const SalvageView& salvage_view,
                                                                PageId root);

}  // namespace strake::lost
