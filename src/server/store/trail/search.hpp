#pragma once
#include <functional>

#include "store/trail/trail.hpp"

// The two questions that the trail answers. Each call does a bounded amount of work, and may wait
// for the disk. Both throw TrailGap, but only once they have nothing to give before the gap. They
// throw HistoryDiscarded for a position that this trail has never had, and DiskError.
namespace strake::trail {

struct Bounds {
  TrailPosition position;    // With none, it begins at the trail's end.
  CommitNumber through = 0;  // Of the present history. No later commit is told.
  std::size_t entries = 0;   // With zero it only tells the trail's ends.
};

// Gives what may be told of an entry, if anything. The position is filled in afterwards.
using Selector = std::function<std::optional<Entry>(const PackedEntry&)>;

// Who follows the trail. One that keeps a copy of the database reads states that are ahead of its
// position. So it is stopped by a TrailGap wherever its copy may have become wrong.
struct Reader {
  Selector select;
  bool steps = false;  // Otherwise no change to the accounts is told.
  // It reads nothing but the trail, and so may pass from one history into the next.
  bool crosses_histories = false;
  // Says whether a change to the accounts stops it.
  std::function<bool(const PackedEntry&)> is_voided_by{};
  // `select` reflects the changes to the accounts up to this one. They do not stop a reader that
  // is just beginning, or beginning again.
  std::uint64_t known_step = 0;
};

[[nodiscard]] std::string trimmed_message(const TrailPosition& wanted, const TrailPosition& begins);

// What follows the position, oldest first. All of one listing is of one history.
[[nodiscard]] Listing list_after(Trail& trail, const Bounds& bounds, const Reader& reader);

// The commits before the position that changed the object, newest first, each with only that item.
[[nodiscard]] Listing list_changes(Trail& trail, const Bounds& bounds, ObjectId id);

}  // namespace strake::trail
