#pragma once
#include <vector>

#include "engine/holdings.hpp"

namespace strake::client {

// The server guesses a whole level of references or none of it, so a transaction that reads all of
// a wide level would miss on each object in turn. This notices one that has come back for a second.
class Siblings {
 public:
  // Call for each miss. Gives the other objects at the edge of what the transaction's earlier
  // misses lead to, if this one was at that edge the last time too.
  [[nodiscard]] std::vector<ObjectId> on_miss(ObjectId missed, const Holdings& holdings,
                                              PageId page_limit);
  // Call after on_miss(), with how much the server is to follow from that miss.
  void note_reach(std::size_t bytes) { reach_ += bytes; }

 private:
  std::vector<ObjectId> misses_;  // The last few.
  std::vector<ObjectId> edge_;    // As it was at the last miss, if it was sought then.
  std::size_t reach_ = 0;         // Of all the misses together.
  std::size_t in_vain_ = 0;       // Misses since the last that had siblings.
};

}  // namespace strake::client
