#pragma once
#include <optional>
#include <vector>

#include "base/containers.hpp"
#include "engine/cache/absences.hpp"
#include "engine/cache/leaf_reads.hpp"
#include "protocol/replies.hpp"

namespace strake::client {

class WriteSet;

// What an open transaction has used, and what the server knows of that. The client's mutex guards
// it, except that its own thread may use `seen` and each hold's `part` without: no other thread
// changes those.
struct Footprint {
  // An update transaction's hold on one page.
  struct Hold {
    std::optional<Part> part;  // Right for every object in `locked` that it knows.
    ObjectSet locked;          // By the server, or read from the cache.
    ObjectSet undisclosed;     // Those that the server is yet to hear of.
    protocol::MessageNumber disclosed_in = 0;
    protocol::MessageNumber header_disclosed_in = 0;  // If the page is a leaf.
    bool covered = false;  // A lock on another object keeps it from changing, so it takes none.
    // The cache's generation when `part` was taken from it. While that lasts, `readable` holds.
    std::uint64_t cached_in = 0;
    Unlocked readable = Unlocked::anything;

    [[nodiscard]] bool may_read(Serial serial) const {
      return part && locked.contains(serial) && part->has(serial);
    }
  };

  protocol::Key key = 0;
  Time began;
  // Whether it reads under locks. A view does not, nor an update that has been overruled.
  bool locking = false;
  bool known = false;        // To the server, as an anchored view or a begun update.
  bool commit_sent = false;  // Under this key, so it has nothing more to disclose.
  bool wrote = false;
  bool fetched = false;
  bool has_enclosed = false;         // Another update has run within it.
  const void* thread = nullptr;      // Whose other updates it encloses, if any.
  const WriteSet* writes = nullptr;  // An update's, for that thread to look into.
  std::optional<protocol::Failure> failure;
  std::optional<protocol::Failure> overruled;

  std::optional<CommitNumber> snapshot;
  HashMap<PageId, std::optional<Part>> seen;

  protocol::Begin begin;
  // N11: once this message or a later one is answered, it may read unretained copies.
  protocol::MessageNumber first_exchange = 0;
  HashMap<PageId, Hold> holds;
  std::vector<PageId> undisclosed_pages;
  std::vector<ObjectId> undisclosed_writes;
  std::vector<ObjectId> undisclosed_adoptions;
  // Reserved ids that it has found free, with no lock, because it had heard of no adoption (S7).
  HashMap<PageId, ObjectSet> presumed_free;
  // No object has these ids. They stand for the tree and the file that it last scanned.
  ObjectId scanned_tree{};
  ObjectId scanned_file{};
  Absences absences;
  std::vector<protocol::Trade> undisclosed_trades;
  std::span<const protocol::PageRequest> fetching;  // Locks that `holds` is yet to show.
  bool locking_a_leaf = false;                      // Likewise, of a leaf that the server chooses.

  [[nodiscard]] bool has_used(PageId page) const {
    const Hold* hold = locking ? find_in(holds, page) : nullptr;
    return hold != nullptr ? hold->part.has_value() : seen.contains(page);
  }

  [[nodiscard]] bool has_news() const {
    if (failure || commit_sent) return false;
    return locking ? !undisclosed_pages.empty() || !undisclosed_writes.empty() ||
                         !undisclosed_adoptions.empty() || !undisclosed_trades.empty()
                   : !known && !seen.empty();
  }

  void fail(const protocol::Failure& why) {
    if (!failure) failure = why;
  }
};

// Groups ids by page, ascending.
[[nodiscard]] std::vector<protocol::PageObjects> by_page(std::vector<ObjectId> ids);

}  // namespace strake::client
