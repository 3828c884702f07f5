#pragma once
#include "store/disk/disk.hpp"

namespace strake::storage {

// Removes what Store::create() made, or had begun to, if no server has ever opened it and it is no
// other folder's. Otherwise it changes nothing.
void remove_if_unused(Disk& disk);

}  // namespace strake::storage
