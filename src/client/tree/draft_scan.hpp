#pragma once
#include "tree/cursor.hpp"
#include "tree/draft.hpp"

namespace strake::tree {

// Streams a tree's items in either order, with a draft's changes. It visits the keys that existed
// when it began and still do when it reaches them, with their values then. Must not outlive the
// draft.
class Draft::Scan {
 public:
  Scan(Draft& draft, PageId root, KeyRange range, Order order);
  ~Scan() { draft_.scans_.erase(place_); }
  Scan(const Scan&) = delete;
  Scan& operator=(const Scan&) = delete;

  // Null at the end. The item lasts until the next call.
  [[nodiscard]] const Item* next() { return notes_ == nullptr ? stored_.next() : next_in_update(); }
  void before_change(PageId root, const Slot& slot);

 private:
  [[nodiscard]] const Item* next_in_update();
  void advance_stored();
  // The next key that the draft has notes on, unless a stored one comes first.
  [[nodiscard]] const Slot* next_noted() const;
  void pass(Key key);

  Draft& draft_;
  PageId root_;
  Notes* notes_;  // Null in a view.
  Order order_;
  Cursor stored_;
  const Item* stored_next_ = nullptr;
  bool stored_passed_ = true;
  KeyRange unpassed_;
  HashMap<const Slot*, Edit> at_start_;  // For the keys that have changed since it began.
  Item item_;
  std::list<Scan*>::iterator place_;
};

}  // namespace strake::tree
