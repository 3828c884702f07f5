#pragma once
#include <chrono>
#include <optional>
#include <string>

#include "model/page.hpp"

// A commit makes a revision by putting a record on `revisions_page`, and drops it by erasing that.
// The revision is the state that the first of those commits leaves. So whatever carries commits
// also carries revisions: the log, a cluster's links and the archive.
namespace strake {

inline constexpr PageId revisions_page = 14;

struct RevisionRecord {
  std::string name;
  std::string account;  // That made it.
  std::chrono::system_clock::time_point created;

  // Nothing if the object is not one.
  [[nodiscard]] static std::optional<RevisionRecord> read(const Object& object);
};

// Says which revision is meant. The serial of its record tells it from an earlier one of that name.
struct RevisionName {
  std::string name;
  Serial serial = 0;  // Zero for whichever has the name now.

  [[nodiscard]] bool names(Serial other, const RevisionRecord& record) const {
    return record.name == name && (serial == 0 || serial == other);
  }
  // The message for one that does not exist.
  [[nodiscard]] std::string not_found() const;
};

// What a server knows of one revision.
struct RevisionEntry {
  Serial serial = 0;
  CommitNumber commit = 0;
  RevisionRecord record;
  std::uint64_t bytes = 0;      // Of its pages that have changed since.
  std::uint64_t own_bytes = 0;  // Of those, the ones that no other revision has.
};

}  // namespace strake
