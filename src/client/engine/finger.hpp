#pragma once
#include <string>

#include "model/branch.hpp"

namespace strake::client {

// The leaf that a transaction's last descent of a tree led to, since the next key is often near.
// Like the branches that it comes from, it is only a hint.
struct Finger {
  PageId root = 0;  // Zero if there is none.
  PageId leaf = 0;
  std::string low;
  std::string high;  // Empty if there is no bound.

  [[nodiscard]] bool covers(PageId tree, tree::Key key) const {
    return tree == root && low <= key && (high.empty() || key < high);
  }
  void lift() { root = 0; }
};

}  // namespace strake::client
