#pragma once
#include <strake/revision.hpp>

#include "store/store.hpp"

namespace strake::core {

// Some pages of users' files that may differ between two states.
struct Comparison {
  struct FilePage {
    PageId page = 0;
    FileId file{};
  };

  Snapshot from;
  Snapshot to;
  std::vector<FilePage> pages;  // Ascending.
  std::optional<PageId> next;   // Where any others begin.
};

struct Compared {
  std::vector<Difference> differences;
  std::optional<PageId> next;  // Where to go on.
};

// Stops early if there is much to read or to tell. It waits for the disk, so it is for a Chore.
// Throws as Store::read() does.
[[nodiscard]] Compared compare(Store& store, const Comparison& comparison);

}  // namespace strake::core
