#pragma once
#include <variant>
#include <vector>

#include <strake/revision.hpp>

#include "model/revision.hpp"

// The messages that read revisions. An ordinary Commit makes or drops one: see model/revision.hpp.
namespace strake::protocol {

struct AskRevisions {};  // Answered by Revisions.

// Anchors the new view `key` at a revision. Answered by Joined.
struct JoinRevision {
  std::uint64_t key = 0;
  RevisionName revision;
};

// Some of the objects that differ between two revisions, from page `first` on. Answered by
// Differences.
struct ListDifferences {
  RevisionName from;
  RevisionName to;
  PageId first = 0;
};

// Some of the pages, from `first` on, that may differ between a revision's commit and a later one.
// Answered by a PageList, which is empty if there are no more.
struct ListChangedPages {
  CommitNumber from = 0;
  CommitNumber to = 0;
  PageId first = 0;
};

using RevisionRequest = std::variant<AskRevisions, JoinRevision, ListDifferences, ListChangedPages>;

struct Revisions {
  std::vector<RevisionEntry> entries;  // Oldest first.
  // For the record of a new one: the session's account, and the server's time of day.
  std::string account;
  std::chrono::system_clock::time_point now;
};

struct Joined {
  CommitNumber commit = 0;
};

struct Differences {
  std::vector<Difference> differences;  // By ascending id.
  std::optional<ListDifferences> rest;  // What to ask next, if there may be more.
};

}  // namespace strake::protocol
