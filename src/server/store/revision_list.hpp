#pragma once
#include <vector>

#include "model/revision.hpp"

namespace strake {

struct RevisionSpace {
  std::uint64_t bytes = 0;  // Of all revisions, counting each page that they share once.
  std::uint64_t limit = 0;  // StoreOptions::revision_bytes, or what the disk has room for.
};

struct RevisionList {
  std::vector<RevisionEntry> entries;  // Oldest first.
  RevisionSpace space;
};

}  // namespace strake
