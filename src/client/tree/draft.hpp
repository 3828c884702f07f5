#pragma once
#include <map>

#include "tree/tree.hpp"

namespace strake::tree {

// The keys that an update has added, and has yet to write into leaves. It has locked the absence of
// each, and set aside what writing it will count against its limit.
class Draft {
 public:
  [[nodiscard]] std::optional<Value> find(PageId root, Key key) const;
  // With no value, removes the key. Call Work::intend_to_write() first. Throws LimitExceeded.
  void set(const Tree& tree, Key key, std::optional<Value> value);
  // In order. Each points into the draft until its key is removed and the marks are forgotten.
  [[nodiscard]] std::vector<Item> items(PageId root, const Bounds& bounds) const;
  [[nodiscard]] std::vector<PageId> roots() const;
  [[nodiscard]] std::size_t count() const { return count_; }
  [[nodiscard]] std::size_t key_bytes() const { return key_bytes_; }

  // As for the transaction's writes, which must be rolled back with it.
  [[nodiscard]] std::size_t mark() const { return undo_.size(); }
  void roll_back(std::size_t mark);
  void forget_marks() { undo_.clear(); }

 private:
  using Keys = std::map<std::string, Value, std::less<>>;
  struct Undo {
    PageId root = 0;
    Key key;  // Points into its node, which is in the draft or in a later Undo.
    std::optional<Value> earlier;
    Keys::node_type removed;
  };

  void count_in(Key key);
  Keys::node_type extract(Keys& keys, Keys::iterator entry);

  std::map<PageId, Keys> trees_;
  std::vector<Undo> undo_;
  std::size_t count_ = 0;
  std::size_t key_bytes_ = 0;
};

}  // namespace strake::tree
