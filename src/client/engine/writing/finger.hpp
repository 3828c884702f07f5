#pragma once
#include <string>

#include "base/containers.hpp"
#include "model/bucket.hpp"

namespace strake::client {

// The leaves that a transaction's last descents of a few trees led to, since the next key is often
// near. Like the branches that they come from, they are only hints.
class Fingers {
 public:
  [[nodiscard]] std::optional<PageId> leaf_for(PageId root, tree::Key key) const {
    const auto finger = std::ranges::find(fingers_, root, &Finger::root);
    if (finger == fingers_.end() || !tree::Bounds{finger->low, finger->high}.covers(key)) return {};
    return finger->leaf;
  }
  // Says whether the transaction has just come to the tree's leaf for a second key. It then counts
  // on more.
  [[nodiscard]] bool note_return(PageId root) {
    return ++std::ranges::find(fingers_, root, &Finger::root)->returns == 1;
  }
  void set(PageId root, PageId leaf, const tree::Bounds& bounds) {
    auto finger = std::ranges::find(fingers_, root, &Finger::root);
    if (finger == fingers_.end()) {
      if (fingers_.size() == most) fingers_.erase(fingers_.begin());
      finger = fingers_.emplace(fingers_.end());
    }
    finger->root = 0;  // Until the copies have been made.
    finger->low = bounds.low;
    finger->high = bounds.high;
    finger->leaf = leaf;
    finger->returns = 0;
    finger->root = root;
  }
  void lift() { fingers_.clear(); }

 private:
  static constexpr std::size_t most = 8;

  struct Finger {
    PageId root = 0;
    PageId leaf = 0;
    std::size_t returns = 0;
    std::string low;
    std::string high;
  };

  SmallVector<Finger, 2> fingers_;
};

}  // namespace strake::client
