#pragma once
#include "tree/leaf.hpp"

namespace strake::tree {

// While it exists, a node that the transaction has to fetch brings with it the rest of the way to
// these keys, so that a tree's depth costs no round trips. It defers to one that exists already.
class Seeking final : private client::Seeker {
 public:
  // The keys must outlast it. One key alone may bring its whole leaf.
  Seeking(client::Work& work, PageId root, std::span<const Key> keys);
  Seeking(const Seeking&) = delete;
  Seeking& operator=(const Seeking&) = delete;
  ~Seeking();

  // The first key has been found.
  void advance() { keys_ = keys_.subspan(1); }

 private:
  [[nodiscard]] std::vector<protocol::Seek> seeks(const client::Holdings& holdings) const override;
  // The first page on the way to the key that the holdings lack enough of, if any.
  [[nodiscard]] std::optional<PageId> first_gap(const client::Holdings& holdings, Key key,
                                                Serial bucket) const;

  client::Wishes& wishes_;
  PageId root_;
  std::span<const Key> keys_;
};

}  // namespace strake::tree
