#pragma once
#include <vector>

#include "engine/prefetch/holdings.hpp"

namespace strake::client {

// Detects a transaction that reads many objects which one parent refers to. The server prefetches a
// whole level of references or none of it, so on a wide level each object would be a cache miss.
// This notices the second miss.
class Siblings {
 public:
  // Call for each miss. Gives the other objects at the edge of what the transaction's earlier
  // misses lead to, if this one shows that it is reading its way along that edge.
  [[nodiscard]] std::vector<ObjectId> on_miss(ObjectId missed, const Holdings& holdings,
                                              PageId page_limit);
  // This much more has come, or is to be followed from the last miss.
  void note_reach(std::size_t bytes) { unwalked_ += bytes; }
  // A hint for these objects has spent its `bytes`, so one miss beyond it is evidence enough.
  void note_hint(std::span<const ObjectId> ids, std::size_t bytes);

 private:
  [[nodiscard]] bool is_at_edge(ObjectId id) const;

  std::vector<ObjectId> misses_;  // The last few.
  Walk walk_;
  std::size_t unwalked_ = 0;  // Of what has come.
  std::size_t in_vain_ = 0;   // Misses since the last that had siblings.
  bool widened_ = false;      // The last miss had siblings, or a hint has come since.
};

}  // namespace strake::client
