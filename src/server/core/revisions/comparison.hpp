#pragma once
#include "core/rights/access.hpp"
#include "protocol/replies.hpp"
#include "store/store.hpp"

namespace strake::core {

// One step of comparing two states.
struct Comparison {
  struct Stretch {
    PageRun pages;
    FileId file{};
  };

  Snapshot from;
  Snapshot to;
  decltype(protocol::Compare::what) what;
  std::shared_ptr<const Rights> rights;  // Null unless the account is limited.
  std::vector<Stretch> stretches;        // Ascending.
  std::optional<PageId> next;            // Where any others begin.
};

// It reads only the pages that were written between the two, and stops early if there is much to
// read or to tell. It waits for the disk, so it is for a ReplyMaker. Throws as Store::read() does.
// A damaged page gives a Failure. The store reports that itself, for only as long as it lasts.
[[nodiscard]] protocol::Reply compare(Store& store, const Comparison& comparison);

}  // namespace strake::core
