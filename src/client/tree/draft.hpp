#pragma once
#include <map>

#include "tree/tree.hpp"

namespace strake::tree {

// Where a key was found absent, as in Tree::Spot.
struct Home {
  ObjectId bucket{};
  bool draining = false;
  bool has_header = true;
};

// The keys that an update has added, and has yet to write into leaves. It has locked the absence of
// each, and set aside what writing it will count against its limit.
class Draft {
 public:
  // In order. Each key points into the draft until it is removed and the marks are forgotten.
  struct Listing {
    std::vector<Item> items;
    std::vector<Home> homes;  // One for each item.
  };

  [[nodiscard]] std::optional<Value> find(PageId root, Key key) const;
  // The key is not in the draft. Call Work::intend_to_write() first. Throws LimitExceeded.
  void add(const Tree& tree, Item item, Home home);
  // The key is in the draft. With no value, it is removed.
  void change(const Tree& tree, Key key, std::optional<Value> value);
  [[nodiscard]] Listing list(PageId root, const Bounds& bounds) const;
  [[nodiscard]] std::vector<PageId> roots() const;
  [[nodiscard]] std::size_t count() const { return count_; }

  // As for the transaction's writes, which must be rolled back with it.
  [[nodiscard]] std::size_t mark() const { return undo_.size(); }
  void roll_back(std::size_t mark);
  void forget_marks() { undo_.clear(); }

 private:
  using Keys = std::map<std::string, std::pair<Value, Home>, std::less<>>;
  struct Undo {
    PageId root = 0;
    Key key;  // Points into its node, which is in the draft or in a later Undo.
    std::optional<Value> earlier;
    Keys::node_type removed;
  };

  std::map<PageId, Keys> trees_;
  std::vector<Undo> undo_;
  std::size_t count_ = 0;
};

}  // namespace strake::tree
