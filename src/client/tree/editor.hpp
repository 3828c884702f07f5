#pragma once
#include <map>

#include <boost/unordered/unordered_flat_set.hpp>

#include "tree/draft.hpp"
#include "tree/gaps.hpp"
#include "tree/rebalance.hpp"

namespace strake::tree {

// Makes one transaction's changes to any trees. It keeps new keys in a draft until the commit, so
// that their leaves can be split meanwhile. It then lets shared leaves spill, and notes them for
// upkeep after the commit.
class Editor {
 public:
  // Without `beside_others` it keeps no draft, and so needs no call of place().
  explicit Editor(bool beside_others = true) : drafts_(beside_others) {}

  [[nodiscard]] Tree create(client::Work& work, std::optional<PageId> at = {});
  void destroy(const Tree& tree);
  [[nodiscard]] std::optional<Value> find(const Tree& tree, Key key) const;
  // False, with nothing changed, if the key is there.
  bool insert(const Tree& tree, Key key, Value value);
  // Gives one of the keys that is there, or comes twice, if any is. The caller must then roll back.
  [[nodiscard]] std::optional<Key> insert_all(const Tree& tree, std::vector<Item> items);
  void assign(const Tree& tree, Key key, Value value);
  // Returns the value, if the key was there.
  std::optional<Value> erase(const Tree& tree, Key key);

  // Writes the draft's keys into their leaves. Call it before scanning them,
  void place(const Tree& tree, const Bounds& bounds);
  // and before the commit.
  void place(client::Work& work);

  [[nodiscard]] std::vector<RebalanceTask> tasks() const;
  // Those that are due if the transaction does not commit.
  [[nodiscard]] std::span<const RebalanceTask> tasks_if_aborted() const {
    return tasks_if_aborted_;
  }
  [[nodiscard]] Gaps& gaps() { return gaps_; }
  [[nodiscard]] Draft& draft() { return draft_; }
  [[nodiscard]] const Draft& draft() const { return draft_; }

 private:
  [[nodiscard]] Tree::Intent intent() const {
    return drafts_ ? Tree::Intent::bind : Tree::Intent::place;
  }
  // Calls `each(Item, Spot)` for sorted items in turn, for as long as it returns true.
  template <class Each>
  void for_each_spot(const Tree& tree, std::span<const Item> items, bool pinned, Each each);
  void split_for_batch(const Tree& tree, std::span<const Item> items);
  void place_all(client::Work& work);
  // The key is absent, at `spot`.
  void add(const Tree& tree, const Tree::Spot& spot, Item item);
  // Likewise, and the spot is pinned. With `room_made`, what others add does not make it split.
  void put(const Tree& tree, const Tree::Spot& spot, Item item, bool room_made = false);
  // Has the leaves that could not take these sorted items split first, by other transactions.
  // False if it must split them itself.
  [[nodiscard]] bool make_room(const Tree& tree, std::span<const Item> items);
  // Locks the whole leaf, and moves all of its items.
  void split_now(const Tree& tree, Key key);

  struct Drafted {
    std::size_t keys = 0;  // That are not yet counted as crowded.
    std::size_t bytes = 0;
  };

  bool drafts_;
  Draft draft_;
  HashMap<PageId, Drafted> drafted_;  // For each leaf.
  std::size_t crowded_ = 0;           // Keys that were drafted for leaves which cannot take them.
  std::size_t batch_bytes_ = 0;       // Of its large batches.
  std::uint64_t upheavals_ = 0;       // Each outdates the spots that have been found before it.
  boost::unordered_flat_set<PageId> unshared_;  // Leaves that it has made, or split.
  boost::unordered_flat_set<PageId> reshaped_;  // The roots of trees whose branches it has locked.
  HashMap<PageId, std::size_t> added_;          // The bytes that it has put in each leaf.
  std::map<PageId, RebalanceTask> tasks_;
  std::vector<RebalanceTask> tasks_if_aborted_;
  std::optional<Turn> turn_;
  Gaps gaps_;
};

}  // namespace strake::tree
