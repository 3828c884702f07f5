#pragma once
#include <strake/database.hpp>

#include "sim/scheduler.hpp"

namespace strake::sim {

// Waits for as long as P4 allows, and says what the server still keeps for clients that have
// gone: sessions, transactions, locks, snapshots, claims or copies. Nothing, if all is well.
// `last` is the only client left, and has read nothing.
[[nodiscard]] std::string leftovers(Scheduler& scheduler, Database& last);

}  // namespace strake::sim
