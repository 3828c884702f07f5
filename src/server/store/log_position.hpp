#pragma once
#include <compare>
#include <cstdint>

namespace strake {

// Counts the parts, commits and extents appended in this epoch, from 1.
using LogPosition = std::uint64_t;

// A boundary between groups. Addresses count the log's bytes since the database was created. Two
// logs that share a point share all that comes before it.
struct LogPoint {
  std::uint64_t address = 0;
  std::uint64_t chain = 0;  // The checksum of the group that ends here.

  bool operator==(const LogPoint&) const = default;
};

// How far the log's groups have come. None of the four is ahead of the one before it.
struct LogProgress {
  LogPoint appended;  // Laid out here, or accepted from a primary.
  LogPoint forced;    // On this disk.
  LogPoint durable;   // Also on enough other disks, so never cut.
  LogPoint visible;   // Readable.
};

// Orders the logs of a cluster's members. The greater is the better one to lead with.
struct LogRank {
  std::uint64_t term = 0;  // The cluster's number for the log's last epoch.
  std::uint64_t length = 0;

  auto operator<=>(const LogRank&) const = default;
};

// What a standby made of a primary's groups. It skips those that it has, so all may be sent again.
struct Acceptance {
  enum class Result : std::uint8_t {
    accepted,
    later,  // Its disk or its cleaner is behind.
    disk_full,
    gap,    // They do not follow its log. Send again from its durable point.
    stale,  // Its log has a later term than the sender's.
  };
  Result result = Result::accepted;
  // The two logs are the same up to here. What is forced past it may be another primary's.
  LogPoint shared;
};

}  // namespace strake
