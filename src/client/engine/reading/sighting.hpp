#pragma once
#include "engine/cache/leaf_sizes.hpp"
#include "model/bucket.hpp"

namespace strake::client {

// What the server found, when it descended a tree for a key.
struct Sighting {
  PageId leaf = 0;    // That covered the key. Zero if it found none.
  PageId holder = 0;  // The leaf or its donor, if either had the key.
  // The key is absent, and locked apart from any leaf (K3).
  bool locked_absent = false;
  bool splitting = false;  // The leaf has a donor, or is overdue for a split.
  bool busy = false;       // Others seem to add keys there all the time.
};

}  // namespace strake::client
