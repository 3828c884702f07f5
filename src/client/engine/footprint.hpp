#pragma once
#include <optional>
#include <vector>

#include "base/containers.hpp"
#include "protocol/replies.hpp"

namespace strake::client {

class WriteSet;

// What an open transaction has used, and what the server knows of that. The client's mutex guards
// it, except that a view's own thread may look into `seen` without: no other thread changes that.
struct Footprint {
  // An update transaction's hold on one page.
  struct Hold {
    std::optional<Page> image;  // Right for every object in `locked`.
    ObjectSet locked;           // By the server, or under the page's retained lock.
    ObjectSet undisclosed;      // Those that the server is yet to hear of.
    protocol::MessageNumber disclosed_in = 0;
    bool covered = false;  // A lock on another object keeps it from changing, so it takes none.
    std::uint64_t retained_in = 0;  // The cache's generation when it last retained `image`.
  };

  protocol::Key key = 0;
  Time began;
  // Whether it reads under locks. A view does not, nor an update that has been overruled.
  bool locking = false;
  bool known = false;  // To the server, as an anchored view or a begun update.
  bool wrote = false;
  const void* thread = nullptr;      // Whose other updates it encloses, if any.
  const WriteSet* writes = nullptr;  // An update's, for that thread to look into.
  std::optional<protocol::Failure> failure;
  std::optional<protocol::Failure> overruled;

  std::optional<CommitNumber> snapshot;
  HashMap<PageId, std::optional<Page>> seen;

  protocol::Begin begin;
  HashMap<PageId, Hold> holds;
  std::vector<PageId> undisclosed_pages;
  std::vector<ObjectId> undisclosed_writes;
  std::vector<ObjectId> undisclosed_adoptions;

  [[nodiscard]] bool has_news() const {
    if (failure) return false;
    return locking ? !undisclosed_pages.empty() || !undisclosed_writes.empty() ||
                         !undisclosed_adoptions.empty()
                   : !known && !seen.empty();
  }

  void fail(const protocol::Failure& why) {
    if (!failure) failure = why;
  }
};

// Groups ids by page, ascending.
[[nodiscard]] std::vector<protocol::PageObjects> by_page(std::vector<ObjectId> ids);

}  // namespace strake::client
