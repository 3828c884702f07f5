#pragma once
#include <strake/index.hpp>

#include "tree/leaf.hpp"

// An ordered map from keys to numbers, as ordinary transactional data. docs/internals/objects.md
// has the format.
//
// 1. The leaves' bounds cover every key exactly once.
// 2. An item is stored once: in the leaf that covers it, or in that leaf's donor.
// 3. A page belongs to one tree for ever.
// 4. Branches agree with the leaves' bounds in every committed state.
//
// By 2 and 3, an item is right wherever it is found, and by 1, a header settles an absence. So
// branches are only hints, read without locks, and a split never conflicts with their readers.
namespace strake::tree {

[[noreturn]] void no_such_tree(PageId root);  // Throws NotFound.

// A tree's root never moves. A system tree's root is a system page, and its first leaf is the next
// page: both may be empty.
class Tree {
 public:
  // Where a key is, or would go.
  struct Spot {
    Bucket bucket;
    std::optional<Value> value;
    bool draining = false;   // If it would go into a leaf that has a donor.
    bool pinned = true;      // Whether it may be put there: no split can come before the commit.
    bool has_header = true;  // Otherwise the key is locked, and not the leaf that it would go into.
  };

  enum class Intent : std::uint8_t {
    lookup,
    bind,   // The key is likely to be absent, which takes two locks, best asked for together.
    place,  // Also, the spot is to be pinned.
  };

  // A leaf, with all of its page locked.
  struct WholeLeaf {
    Leaf leaf;  // Points into `page`.
    Page page;
  };

  using Pages = HashMap<PageId, Page>;

  struct Step {
    PageId page = 0;
    Branch branch;
  };

  // Every member throws NotFound if no tree has this root.
  Tree(client::Work& work, PageId root) : work_(&work), root_(root) {}
  // At a fresh page, or at an empty one that has been handed out.
  [[nodiscard]] static Tree create(client::Work& work, std::optional<PageId> at = {});
  // Erases every node and item.
  void destroy() const;

  [[nodiscard]] client::Work& work() const { return *work_; }
  [[nodiscard]] PageId root() const { return root_; }
  [[nodiscard]] Owner as_owner() const { return {Owner::Kind::tree, root_}; }
  [[nodiscard]] PageId fresh_node() const { return work_->fresh_page(as_owner()); }

  // False once this transaction has destroyed it, or rolled back past its creation.
  [[nodiscard]] bool exists() const { return branch(root_, &client::Work::peek).has_value(); }
  void require() const { std::ignore = root_branch(&client::Work::find); }
  // Locks the key, present or absent.
  [[nodiscard]] Spot locate(Key key, Intent intent = Intent::lookup) const;
  [[nodiscard]] std::optional<Value> find(Key key) const { return locate(key).value; }
  // Likewise for ascending keys that have been prefetched: the first, and as many more as cost
  // little beside it. A change at one of these spots leaves the others good, unless it is a split.
  using Spots = SmallVector<Spot, 4>;
  void locate_some(std::span<const Key> keys, Intent intent, Spots& spots) const;
  // Fetches what locate() will read for each key, in a round trip or two for about a thousand. An
  // update locks it.
  void prefetch(std::span<const Key> keys, Intent intent = Intent::lookup) const;
  // Whether some leaf of it has lately been found to be split all the time.
  [[nodiscard]] bool is_splitting() const {
    return work_->route(root_).account.is_splitting(work_->client().now());
  }
  // Takes its page out of `read`, if it is there.
  [[nodiscard]] WholeLeaf whole_leaf(Key key, Pages* read = nullptr) const {
    return whole_leaf(key, likely_leaf(key), read);
  }
  [[nodiscard]] WholeLeaf whole_leaf(Key key, std::optional<PageId> hint, Pages* read) const;
  // Locks nothing, and so may be out of date.
  [[nodiscard]] std::optional<PageId> likely_leaf(Key key) const;
  // For a view: the first few keys from this one on, if its leaf cannot be reached from the cache.
  [[nodiscard]] std::optional<protocol::Excerpt> excerpt(Key key, Order order) const;
  // A few leaves within `bounds`, from the one that covers `start` on, in one round trip.
  [[nodiscard]] Pages read_leaves(Key start, Order order, const Bounds& bounds,
                                  std::size_t most) const;
  // The branches from the root down to a key, locked, the last one for update.
  [[nodiscard]] std::vector<Step> path(Key key) const;

 private:
  using Read = std::optional<Object> (client::Work::*)(ObjectId);

  [[nodiscard]] std::optional<Branch> branch(PageId page, Read read) const;
  [[nodiscard]] Branch root_branch(Read read) const;
  // Narrows `bounds` to those of the key's leaf.
  [[nodiscard]] std::optional<Branch> lowest_branch(Key key, Read read, Bounds& bounds) const;
  [[nodiscard]] std::optional<PageId> descend(Key key, Read read) const;
  // Whether a node on the way to the key changes too often to be cached.
  [[nodiscard]] bool leads_through_busy_node(Key key) const;
  // Whether a node on the way to this object of the key's leaf would have to be fetched.
  [[nodiscard]] bool is_out_of_reach(Key key, Serial serial) const;
  // Whether the server had better descend for the key.
  [[nodiscard]] bool is_for_server(Key key, Serial serial) const;
  // Has it do so, and take what locate() will read. The Routes then recall what it found.
  void sight(std::span<const Key> keys, Intent intent) const;
  // Likewise if any of the keys is for the server. Gives those whose nodes are to be fetched.
  [[nodiscard]] std::vector<Key> sight_some(std::span<const Key> keys, Intent intent) const;
  // Likewise for an update that is about to lock the header of the key's leaf, which it gives.
  [[nodiscard]] std::optional<PageId> sight_leaf(Key key) const;
  [[nodiscard]] std::optional<PageId> sighted_leaf(Key key) const;
  // Nothing if that takes the leaf's header.
  [[nodiscard]] std::optional<Spot> spot_as_sighted(const client::Sighting& sighting, Serial serial,
                                                    Key key, Intent intent) const;
  [[nodiscard]] Spot locate_from(std::optional<PageId> hint, Serial serial, Key key,
                                 Intent intent) const;
  [[nodiscard]] Spot look_in(PageId page, Serial serial, Key key) const;
  void lock_both(PageId page, Serial serial, Key key) const;
  // Locks the header of the first key's leaf, and gives the spots of the first few keys. It gives
  // none if that lock was traded meanwhile.
  void locate_by_header(std::span<const Key> keys, std::optional<PageId> hint, Intent intent,
                        Spots& spots) const;
  template <class HeaderOf>
  [[nodiscard]] Leaf leaf(Key key, std::optional<PageId> hint, HeaderOf header_of) const;
  // Gives the keys whose hints proved to be out of date, and have been renewed.
  std::vector<Key> prefetch_as_hinted(std::span<const Key> keys) const;
  ObjectId noted_bucket(PageId page, Serial serial, Key key) const;
  void note_near(PageId page, Key key = {}) const;
  void destroy(PageId page, const Branch& branch) const;

  client::Work* work_;
  PageId root_;
};

}  // namespace strake::tree
