#pragma once
#include <optional>
#include <vector>

#include "base/containers.hpp"
#include "engine/link.hpp"
#include "engine/part.hpp"
#include "engine/read_marks.hpp"
#include "engine/write_notes.hpp"
#include "protocol/replies.hpp"

namespace strake::client {

// What an open transaction has used, and what the server knows of that. The client's mutex guards
// it, except that its own thread may look into `seen` and `holds` without. Other threads change
// only what is undisclosed, and the locks of the page that has `marks`.
struct Footprint {
  // An update transaction's hold on one page.
  struct Hold {
    std::optional<Part> part;  // Right for every object in `locked` that it knows.
    ObjectSet locked;          // By the server, or read from the cache.
    ObjectSet undisclosed;     // Those that the server is yet to hear of.
    // The cache's generation when `part` was taken from it. While that lasts, all of it may be
    // read.
    std::uint64_t cached_in = 0;

    [[nodiscard]] bool may_read(Serial serial) const {
      return part && locked.contains(serial) && part->has(serial);
    }
  };

  // A whole file that it has locked.
  struct Scanned {
    FileId file{};
    HashSet<ExtentIndex> extents;  // That the file had then.
  };
  static constexpr CommitNumber no_ceiling = std::numeric_limits<CommitNumber>::max();

  protocol::Key key = 0;
  Time began;
  // Whether it reads under locks. A view does not, nor an update that has been overruled.
  bool locking = false;
  bool known = false;  // To the server, as an anchored view or a begun update.
  bool wrote = false;
  bool fetched = false;
  std::optional<protocol::Failure> failure;
  std::atomic<bool> failed = false;  // For reading without the mutex.
  std::optional<protocol::Failure> overruled;

  std::optional<CommitNumber> snapshot;
  bool of_revision = false;  // Its pages may be long out of date, so they are not worth keeping.
  HashMap<PageId, std::optional<Part>> seen;

  // It may not read a page that has changed after this commit. Only its own thread uses this.
  CommitNumber ceiling = no_ceiling;
  std::vector<Scanned> scanned;  // Noted only in a rerun.
  protocol::Begin begin;
  std::optional<Link::Thread> run_by;  // The thread, if Database::update runs it.
  // N11: once this message or a later one is answered, it may read unretained copies.
  protocol::MessageNumber first_exchange = 0;
  HashMap<PageId, Hold> holds;
  ReadMarks marks;                   // Reads that are not in `holds` yet.
  std::size_t uncounted_ranges = 0;  // Of reads, since the session was last told how many.
  std::vector<PageId> undisclosed_pages;
  WriteNotes undisclosed_writes;
  std::vector<ObjectId> undisclosed_adoptions;

  // Call before looking at what an update has read.
  void take_marks() {
    if (const ReadMarks::Taken taken = marks.take(); taken.bits != 0) note_reads(taken);
  }
  void note_reads(const ReadMarks::Taken& taken);
  void note_read(PageId page, Hold& hold, ObjectSet::Range range);

  [[nodiscard]] bool has_used(PageId page) const {
    const Hold* hold = locking ? find_in(holds, page) : nullptr;
    return hold != nullptr ? hold->part.has_value() : seen.contains(page);
  }

  [[nodiscard]] bool has_news() const {
    if (failure) return false;
    return locking ? !undisclosed_pages.empty() || !undisclosed_writes.empty() ||
                         !undisclosed_adoptions.empty()
                   : !known && !seen.empty();
  }

  void fail(const protocol::Failure& why) {
    if (!failure) failure = why;
    failed.store(true, std::memory_order_relaxed);
    take_marks();
    undisclosed_writes.close();
  }
};

// Groups ids by page, ascending.
[[nodiscard]] std::vector<protocol::PageObjects> by_page(std::vector<ObjectId> ids);

}  // namespace strake::client
