#pragma once
#include <chrono>
#include <optional>
#include <vector>

#include "store/log/records.hpp"

namespace strake::storage {

// A group's header and records as they lie in the log, without its padding and parity.
struct GroupBytes {
  [[nodiscard]] static GroupBytes of(const Group& group);
  // Both throw Malformed. The second does not say where the group ends.
  [[nodiscard]] GroupHeader header() const;
  [[nodiscard]] Group decoded() const;

  Buffer bytes;
};

// A stretch of the log, with all that it takes to carry a copy of the database forward.
struct LogExcerpt {
  struct Entry {
    GroupBytes group;
    CommitNumber through = 0;    // The newest commit at its end.
    std::uint64_t revision = 0;  // Of its last record of the accounts, if it has any.
    // If transactions are unfinished where it begins, the first group with a part of one.
    std::optional<LogPoint> parts_from;
  };

  [[nodiscard]] CommitNumber through() const {
    return groups.empty() ? after : groups.back().through;
  }

  // Its commits are those that follow this one. At first the groups may have earlier ones too.
  CommitNumber after = 0;
  std::vector<Entry> groups;  // All that have any record.
  // Those of the groups, in order, so that a follower need not decode them.
  std::vector<ExtentRecord> extents;
  std::vector<AccountRecord> account_records;
  // The accounts where it begins, in a run's first excerpt and after a skip. The log of an older
  // format has none.
  std::optional<Accounts> accounts;
  // How far its end lies past the first part of a transaction that is unfinished there.
  std::uint64_t unfinished_bytes = 0;
  std::chrono::system_clock::time_point read_at;  // No later commit had been confirmed, unless...
  bool more = false;                              // ...the log goes on.
  bool skipped = false;  // Some log lies between the last excerpt and this, if only grants of ids.
};

}  // namespace strake::storage
