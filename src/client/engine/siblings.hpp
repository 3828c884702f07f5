#pragma once
#include <vector>

#include "engine/holdings.hpp"

namespace strake::client {

// The server guesses a whole level of references or none of it, so a transaction that reads all of
// a wide level would miss on each object in turn. This notices one that has come back for a second.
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
