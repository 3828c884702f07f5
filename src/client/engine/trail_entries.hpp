#pragma once
#include "model/trail.hpp"

namespace strake::client {

// The entry as programs see it, but that each of its indexes is named by its root.
[[nodiscard]] TrailEntry unpack(trail::Entry entry);

}  // namespace strake::client
