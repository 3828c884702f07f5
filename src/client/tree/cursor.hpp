#pragma once
#include <array>
#include <string>

#include "tree/editor.hpp"

namespace strake::tree {

// Streams items in either order, a leaf at a time, locking each leaf so that no phantom can appear.
// It visits the keys that existed when it began and still do when it reaches them, with their
// values then.
class Cursor {
 public:
  // Without `before`, to the end. An update's `editor` must have placed the keys in the range.
  Cursor(Tree tree, Key from, std::optional<std::string> before, Order order = Order::ascending,
         Editor* editor = nullptr);

  // The key whose leaf such a cursor reads first.
  [[nodiscard]] static std::string first_key(Key from, const std::optional<std::string>& before,
                                             Order order);

  // Null at the end. The item lasts until the next call.
  [[nodiscard]] const Item* next();

 private:
  void load();
  // In place of the first leaf. Says whether there was one to be had.
  bool load_excerpt(Key start);
  [[nodiscard]] Bounds wanted_of(const Bounds& leaf) const;
  // Moves past the keys that are known to be absent. Says whether any range is left.
  bool skip(const Gaps& gaps);
  void pass(const Bounds& leaf);

  Tree tree_;
  Editor* editor_;
  client::Baseline began_;
  Order order_;
  // The range that lies in the leaves to come.
  std::string from_;
  std::string before_;
  bool more_leaves_ = true;
  bool in_excerpt_ = false;
  std::size_t leaves_ = 0;  // So far. A view reads as many again ahead.
  Tree::Pages ahead_;
  Contents contents_;
  std::array<PageId, 2> pages_{};  // Where the contents were stored: the leaf, and its donor.
  std::span<const Item> rest_;
  Item item_;
};

}  // namespace strake::tree
