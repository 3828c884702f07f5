#pragma once
#include "tree/leaf.hpp"

namespace strake::tree {

// What a key's leaf is sought for, which says how much of it is to come.
enum class Aim : std::uint8_t {
  lookup,  // The key, and its neighbours if it is sought alone and the cache has room.
  lock,    // Only the key: an update will have to ask for it again.
  scan,    // All of the leaf, and of its donor.
};

// The first page on the way to the key that the holdings lack enough of, if any.
[[nodiscard]] std::optional<PageId> first_gap(const client::Holdings& holdings, PageId root,
                                              Key key, Serial bucket);

// While it exists, a node that the transaction has to fetch brings with it the rest of the way to
// these keys, so that a tree's depth costs no round trips. It defers to one that exists already.
class Seeking final : private client::Seeker {
 public:
  // The keys must outlast it.
  Seeking(client::Work& work, PageId root, std::span<const Key> keys, Aim aim = Aim::lookup);
  Seeking(const Seeking&) = delete;
  Seeking& operator=(const Seeking&) = delete;
  ~Seeking();

  // The first key has been found.
  void advance() { keys_ = keys_.subspan(1); }

 private:
  [[nodiscard]] std::vector<protocol::Seek> seeks(const client::Holdings& holdings) const override;

  client::Wishes& wishes_;
  PageId root_;
  std::span<const Key> keys_;
  Aim aim_;
};

}  // namespace strake::tree
