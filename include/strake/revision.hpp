#pragma once
#include <chrono>
#include <string>

#include <strake/ids.hpp>

namespace strake {

// A named state of the whole database, which lasts until it is dropped. This is only a description:
// it may be copied, and used with any connection to the database or to one restored from it.
struct Revision {
  std::string name;
  // Tells it from any earlier or later revision of that name. Zero means whichever has the name.
  std::uint32_t id = 0;
  CommitNumber commit = 0;  // It has every commit up to this one. A restore numbers them afresh.
  std::chrono::system_clock::time_point created{};  // By the server's clock.
  std::string account{};                            // That created it.
  // About how much the server keeps for it, which is its pages that have changed since; and how
  // much of that no other revision shares, so that dropping it frees that.
  std::uint64_t bytes = 0;
  std::uint64_t own_bytes = 0;
};

// An object that is not the same in two revisions.
struct Difference {
  // What happens to it on the way from the first to the second.
  enum class Kind : std::uint8_t { created, changed, erased };

  ObjectId object{};
  FileId file{};
  Kind kind = Kind::changed;
  bool operator==(const Difference&) const = default;
};

}  // namespace strake
