#pragma once
#include "serving/extras.hpp"

namespace strake::serving {

// Descends the trees for a fetch's `seeks`, all a level at a time. It adds the branches on the way,
// and of each leaf what tells whether the key is there. It stops at the fetch's `reach_bytes`, and
// at anything that is not a sound node.
void seek(Extras& extras);

}  // namespace strake::serving
