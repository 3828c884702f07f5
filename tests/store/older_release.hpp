#pragma once
#include "store/rig.hpp"

// Each takes room out of a rig's files that an older release did not keep. Restart it afterwards.
namespace strake::test {

// The page file then ends with its last slab in use.
void keep_no_free_slab(Rig& rig);
// The same, and its disk is full.
void leave_no_room_to_fold(Rig& rig);
// The log then has so many files after the one that it has reached, and no spares.
void keep_log_for(Rig& rig, std::uint64_t segments);
// This closes the store, and so comes last.
void keep_no_room_for_state(Rig& rig);

}  // namespace strake::test
