#pragma once
#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "model/entries.hpp"
#include "model/redo.hpp"

namespace strake {

struct ExtentRecord {
  ExtentIndex index = 0;
  Extent extent;
};

// The server's accounts, whole. The store keeps the newest, and does not look inside.
struct AccountsRecord {
  std::string text;
};

struct WholeCommit {
  CommitNumber number = 0;
  std::chrono::system_clock::time_point time;  // When it was written to the log.
  std::vector<Redo> parts;
};

struct LoggedEntries {
  CommitNumber after = 0;  // The record comes before the next commit.
  EntriesRecord record;
};

// A stretch of the forced log, with all that it takes to carry a copy of the database forward.
struct LogExcerpt {
  CommitNumber after = 0;  // The commits are those that follow this one.
  std::vector<ExtentRecord> extents;
  std::vector<WholeCommit> commits;
  std::vector<LoggedEntries> entries;
  std::optional<AccountsRecord> accounts;  // The newest, if they changed.
  bool more = false;                       // The log goes on.
};

}  // namespace strake
