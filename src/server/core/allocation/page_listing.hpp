#pragma once
#include <memory>
#include <vector>

#include "protocol/replies.hpp"
#include "store/store.hpp"

namespace strake::core {

// The pages of some of a file's extents, and which were known to be empty at one time. It never
// becomes wrong, since a page that has changed since then is not taken to be empty.
struct Stretch {
  struct Run {
    PageRun pages;
    bool empty = false;
  };

  void append(PageRun pages, bool empty);

  CommitNumber visible = 0;  // At that time.
  std::vector<Run> runs;
};

// All of a file's stretches. Any thread may turn them into a list.
struct PageListing {
  // For a state that is, or was, visible. It takes time by the size of the file.
  [[nodiscard]] protocol::PageList list(const Store& store, CommitNumber state) const;

  std::vector<std::shared_ptr<const Stretch>> stretches;
};

}  // namespace strake::core
