#pragma once
#include <map>

#include "tree/tree.hpp"

namespace strake::tree {

// The keys that an update has added, and has yet to write into leaves. It has locked the absence of
// each, and set aside what writing it will count against its limit.
class Draft {
 public:
  [[nodiscard]] std::optional<Value> find(PageId root, Key key) const;
  // With no value, removes the key. Throws LimitExceeded.
  void set(const Tree& tree, Key key, std::optional<Value> value);
  // In order. Each points into the draft until its key is removed.
  [[nodiscard]] std::vector<Item> items(PageId root, const Bounds& bounds) const;
  [[nodiscard]] std::vector<PageId> roots() const;
  [[nodiscard]] std::size_t count() const { return count_; }
  [[nodiscard]] std::size_t key_bytes() const { return key_bytes_; }

  // As for the transaction's writes, which must be rolled back with it.
  [[nodiscard]] std::size_t mark() const { return undo_.size(); }
  void roll_back(std::size_t mark);
  void forget_marks() { undo_.clear(); }

 private:
  struct Undo {
    PageId root = 0;
    std::string key;
    std::optional<Value> earlier;
  };

  void apply(PageId root, Key key, std::optional<Value> value);

  std::map<PageId, std::map<std::string, Value, std::less<>>> trees_;
  std::vector<Undo> undo_;
  std::size_t count_ = 0;
  std::size_t key_bytes_ = 0;
};

}  // namespace strake::tree
