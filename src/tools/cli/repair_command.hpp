#pragma once
#include "repair/repair.hpp"

namespace strake::cli {

// Throws Corrupt if pages are still damaged, once it has named what they held.
void repair_database(const repair::Options& options);

}  // namespace strake::cli
