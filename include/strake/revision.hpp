#pragma once
#include <chrono>
#include <optional>
#include <string>

#include <strake/ids.hpp>

namespace strake {

// Says which named state of the database is meant. It holds nothing open: it may be copied, and
// used with any connection to the database, or to one that was restored from it.
struct Revision {
  std::string name;
  // Tells it from any earlier or later revision of that name. Zero means whichever has the name.
  std::uint32_t id = 0;
  bool operator==(const Revision&) const = default;
};

struct RevisionInfo {
  Revision revision;
  CommitNumber commit = 0;  // It has every commit up to this one. A restore numbers them afresh.
  std::chrono::system_clock::time_point created{};  // By the server's clock.
  std::string account{};                            // That created it.
  // About how much the server keeps for it, which is its pages that have changed since; and how
  // much of that no other revision shares, so that dropping it frees that.
  std::uint64_t bytes = 0;
  std::uint64_t own_bytes = 0;
};

// An object that is not the same in a revision and a view.
struct Difference {
  // What happens to it on the way from the revision to the view.
  enum class Kind : std::uint8_t { created, changed, erased };

  ObjectId object{};
  FileId file{};
  Kind kind = Kind::changed;
  bool operator==(const Difference&) const = default;
};

// Likewise, a name or a key of an index. ObjectId{} says that it is not bound.
struct KeyDifference {
  std::string key;
  ObjectId before{};  // In the revision.
  ObjectId after{};   // In the view.
  bool operator==(const KeyDifference&) const = default;
};

// What Transaction::revert() did to a file's objects.
struct Reverted {
  std::uint64_t revived = 0;
  std::uint64_t rewritten = 0;
  std::uint64_t erased = 0;
  std::optional<ObjectId> stopped_after{};  // Of a part that is not the last.
  bool operator==(const Reverted&) const = default;
};

}  // namespace strake
