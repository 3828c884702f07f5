#pragma once
#include <map>
#include <set>

#include <strake/strake.hpp>

#include "history/events.hpp"

namespace strake::sim {

// What each commit whose number is known wrote, created, erased or added to.
using ObjectsByCommit = std::map<CommitNumber, std::set<ObjectId>>;
[[nodiscard]] ObjectsByCommit objects_by_commit(const history::History& events);

// Compares the trail with the commits that the clients have recorded, and gives any complaints. A
// gap is one too, unless a disk has been full or the trail has rotted. One that is trimmed may
// begin late.
[[nodiscard]] std::vector<std::string> audit_trail(Database& database,
                                                   const history::History& history,
                                                   bool may_have_gaps, bool is_trimmed);

}  // namespace strake::sim
