#pragma once
#include <variant>
#include <vector>

#include "base/additions.hpp"
#include "model/revision.hpp"

// The messages about revisions.
namespace strake::protocol {

// Part of a Commit that has no redo: the server writes that. The client draws a new one's id, and
// so knows it even if the answer is lost.
struct RevisionChange {
  Revision revision;
  bool drops = false;
  std::optional<std::chrono::milliseconds> expires_after{};
};

inline constexpr std::chrono::milliseconds longest_expiry = std::chrono::years(30);

struct ListRevisions {};  // Answered by Revisions.

// Anchors the new view `key` at a revision. Answered by Joined.
struct JoinRevision {
  std::uint64_t key = 0;
  Revision revision;
  // For a view that reads on from an earlier session: what Joined said there. It is refused if the
  // account's rights are no longer those. Minor version 1.
  Skippable<std::uint64_t> rights{};
};

// Some of what differs between two of the session's views, from page `first` on. Answered by
// Differences.
struct Compare {
  struct Objects {
    std::optional<FileId> file;  // Otherwise those of all users' files.
  };
  struct Keys {
    PageId root = 0;
  };
  // The pages that have changed after a commit, up to the state of `to`.
  struct Pages {
    CommitNumber since = 0;
  };

  std::uint64_t from = 0;
  std::uint64_t to = 0;
  std::variant<Objects, Keys, Pages> what;
  PageId first = 0;
};

using RevisionRequest = std::variant<ListRevisions, JoinRevision, Compare>;

struct Revisions {
  std::vector<RevisionInfo> all;  // Oldest first.
  std::vector<RevisionExpiry> expiries{};
};

struct Joined {
  CommitNumber commit = 0;
  std::uint32_t id = 0;
  Skippable<std::uint64_t> rights{};  // A digest of a limited account's. Minor version 1.
};

struct Differences {
  std::vector<Difference> objects;  // By ascending id.
  std::uint64_t small_bytes = 0;    // What those that are not large have in `from`.
  // Page by page. So a key that has only moved is unbound on one page, and bound on another.
  std::vector<KeyDifference> keys;
  std::vector<PageId> pages;
  std::optional<PageId> next;  // Where to go on, if there may be more.
};

}  // namespace strake::protocol
