#pragma once
#include "engine/writing/work.hpp"
#include "lost/aside.hpp"

namespace strake::lost {

// Puts the keys of erased leaves back into their trees as those now are, and with them the names of
// files and indexes. `pages` are all the trees' pages that are set aside, which the update has
// locked.
void return_keys(client::Work& update, const std::vector<Extent>& extents,
                 std::span<const AsidePage> pages, std::vector<Finding>& findings);

}  // namespace strake::lost
