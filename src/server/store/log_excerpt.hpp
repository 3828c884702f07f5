#pragma once
#include <chrono>
#include <optional>
#include <vector>

#include "model/redo.hpp"
#include "store/accounts.hpp"

namespace strake {

struct ExtentRecord {
  ExtentIndex index = 0;
  Extent extent;
};

struct WholeCommit {
  CommitNumber number = 0;
  std::chrono::system_clock::time_point time;  // When it was written to the log.
  std::vector<Redo> parts;
};

// A stretch of the log, with all that it takes to carry a copy of the database forward.
struct LogExcerpt {
  CommitNumber after = 0;  // The commits are those that follow this one.
  std::vector<ExtentRecord> extents;
  std::vector<WholeCommit> commits;
  bool more = false;     // The log goes on.
  bool skipped = false;  // Some log lies between the last excerpt and this, if only grants of ids.
  // The accounts where it begins, in a run's first excerpt and after a skip. The log of an older
  // format has none.
  std::optional<Accounts> accounts;
  // In order. At first some may precede the commit `after`.
  std::vector<AccountRecord> account_records;
};

}  // namespace strake
