#pragma once
#include <strake/strake.hpp>

#include "history/events.hpp"

namespace strake::sim {

// Compares the trail with the commits that the clients have recorded, and gives any complaints. A
// gap is one too, unless a disk has been full or the trail has rotted.
[[nodiscard]] std::vector<std::string> audit_trail(Database& database,
                                                   const history::History& history,
                                                   bool may_have_gaps);

}  // namespace strake::sim
