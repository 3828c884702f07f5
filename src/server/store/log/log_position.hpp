#pragma once
#include <compare>
#include <cstdint>

#include <strake/ids.hpp>

namespace strake {

// A boundary between groups. Addresses count the log's bytes since the database was created. Two
// logs that share a point share all that comes before it.
struct LogPoint {
  std::uint64_t address = 0;
  std::uint64_t chain = 0;  // The checksum of the group that ends here.

  bool operator==(const LogPoint&) const = default;
};

// Orders the primaries of a cluster. A single server's log has the zero term.
struct Term {
  std::uint64_t founding = 0;  // The number of the register in which it was won.
  std::uint64_t number = 0;    // Rises with each takeover.

  auto operator<=>(const Term&) const = default;
};

// Orders the logs of a cluster's members. The greater is the better one to lead with.
struct LogRank {
  Term term;  // Of the log's last epoch.
  std::uint64_t length = 0;

  auto operator<=>(const LogRank&) const = default;
};

// Names a state of a database. Another copy has had that state if it has the commit, from the same
// epoch.
struct StateId {
  CommitNumber commit = 0;
  std::uint64_t epoch = 0;
};

}  // namespace strake
