#pragma once
#include <functional>

#include <strake/index.hpp>

#include "tree/tree.hpp"

namespace strake::tree {

[[nodiscard]] inline bool contains(const KeyRange& range, Key key) {
  return range.from <= key && (!range.before || key < *range.before);
}

// Streams items in either order, a leaf at a time, locking each leaf so that no phantom can appear.
// The transaction must not change the tree meanwhile.
class Cursor {
 public:
  // Told of each leaf that it reads, and of the lowest key that it wants there.
  using OnLeaf = std::function<void(PageId, Key)>;

  explicit Cursor(Tree tree, KeyRange range = {}, Order order = Order::ascending,
                  OnLeaf on_leaf = {});

  // Null at the end. The item lasts until the next call.
  [[nodiscard]] const Item* next();

 private:
  void load();
  void pass(const Bounds& leaf);

  Tree tree_;
  std::optional<KeyRange> unread_;  // What lies in the leaves to come, if there are any.
  Order order_;
  OnLeaf on_leaf_;
  std::size_t leaves_ = 0;  // So far. A view reads as many again ahead.
  Tree::Pages ahead_;
  Contents contents_;
  std::span<const Item> rest_;
};

}  // namespace strake::tree
