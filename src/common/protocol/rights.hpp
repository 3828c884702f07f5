#pragma once
#include "base/additions.hpp"
#include "model/grants.hpp"
#include "model/owner.hpp"

// The messages about rights. Only an administrator may send these requests.
namespace strake::protocol {

// Answered by GrantsChanged, once the change is durable and no client can act on what it took away.
struct ChangeGrants {
  GrantChange change;
};

struct ListGrants {};  // Answered by Grants.

// Answered by Owners.
struct AskOwners {
  bool known = false;  // For a backup. Otherwise it wants the pages that lack one.
  // The answer covers some extents from this one on. Without it, as in release 0.5.0, it covers
  // all.
  Skippable<ExtentIndex> first{};
  Skippable<bool> again{};  // It also wants the pages that a survey has left to nobody.
};

using RightsRequest = std::variant<ChangeGrants, ListGrants, AskOwners>;

struct GrantsChanged {
  bool changed = false;                   // Otherwise they were like that already.
  std::optional<std::string> unarchived;  // Why the archive lacks the change, if it does.
};

struct Owners {
  std::vector<ExtentOwners> known;
  std::vector<PageRun> unknown;   // Of trees and chunks, that have been written.
  Skippable<ExtentIndex> next{};  // Where to go on, if there is more.
};

}  // namespace strake::protocol
