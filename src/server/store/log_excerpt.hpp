#pragma once
#include <chrono>
#include <vector>

#include "model/redo.hpp"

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

// A stretch of the forced log, with all that it takes to carry a copy of the database forward.
struct LogExcerpt {
  CommitNumber after = 0;  // The commits are those that follow this one.
  std::vector<ExtentRecord> extents;
  std::vector<WholeCommit> commits;
  bool more = false;     // The log goes on.
  bool skipped = false;  // Some log lies between the last excerpt and this, if only grants of ids.
};

}  // namespace strake
