#pragma once
#include "store/state/contents.hpp"

namespace strake::storage {

// For folders that have never been paired: whether the page file is older than the loaded
// checkpoint. A slab fills from its start, so it reads the last image of each. What may only be
// damage is listed as that.
[[nodiscard]] bool pages_are_old(Contents& contents);

}  // namespace strake::storage
