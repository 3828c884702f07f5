#pragma once
#include <string>

#include "engine/reading/sighting.hpp"
#include "engine/session/known_trees.hpp"

namespace strake::client {

// What one transaction knows of the ways into trees, besides their nodes: whether caching each tree
// pays, and where the server has found keys for it.
class Routes {
 public:
  // Its copy of the session's account for a tree.
  struct Tree {
    PageId root = 0;
    TreeAccount account;
    TreeAccount taken;
    bool any_busy = false;    // Whether any tree's node was known to be.
    PageId last_leaf = 0;     // That the server found,
    std::size_t returns = 0;  // and how many times in a row it has found that again.
  };

  [[nodiscard]] Tree* find(PageId root) {
    const auto tree = std::ranges::find(trees_, root, &Tree::root);
    return tree != trees_.end() ? &*tree : nullptr;
  }
  Tree& add(const Tree& tree) {
    if (trees_.size() == most_trees) trees_.erase(trees_.begin());
    return trees_.emplace_back(tree);
  }
  [[nodiscard]] bool has_news() const {
    return std::ranges::any_of(trees_, [](const Tree& tree) { return tree.account != tree.taken; });
  }
  void report_to(KnownTrees& known) const {
    for (const Tree& tree : trees_) {
      if (tree.account != tree.taken) known.set_account(tree.root, tree.account);
    }
  }

  // An update that binds very many keys had better have their leaves, which it can then retain.
  [[nodiscard]] bool may_ask(std::size_t keys) const {
    return !reshaped_ && asked_ + keys <= most_asked;
  }
  [[nodiscard]] bool has_asked() const { return asked_ > 0; }
  void note_asked(std::size_t keys) { asked_ += keys; }
  // The server knows nothing of the branches that the transaction has written.
  void note_reshaped() {
    reshaped_ = true;
    sightings_.clear();
  }

  void note(PageId root, Serial bucket, tree::Key key, const Sighting& sighting) {
    sightings_[object_id(root, bucket)] = {std::string(key), sighting};
  }
  [[nodiscard]] std::optional<Sighting> recall(PageId root, tree::Key key) const {
    if (sightings_.empty()) return std::nullopt;
    const auto* noted = find_in(sightings_, object_id(root, tree::bucket_serial(root, key)));
    return noted != nullptr && noted->first == key ? std::optional(noted->second) : std::nullopt;
  }
  // Call when the transaction writes the key into a leaf.
  void note_placed(PageId root, Serial bucket, PageId leaf) {
    if (auto* noted = find_in(sightings_, object_id(root, bucket))) {
      noted->second = {.leaf = leaf, .busy = noted->second.busy};
    }
  }

 private:
  static constexpr std::size_t most_trees = 32;
  static constexpr std::size_t most_asked = 512;

  SmallVector<Tree, 4> trees_;
  HashMap<ObjectId, std::pair<std::string, Sighting>> sightings_;  // By root and bucket.
  std::size_t asked_ = 0;
  bool reshaped_ = false;
};

}  // namespace strake::client
