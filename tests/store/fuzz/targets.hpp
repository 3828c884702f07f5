#pragma once
#include <strake/ids.hpp>

// Each plants any bytes in a new database, behind a good checksum, and says whether it then opens.
// Each aborts unless the store either serves its pages or refuses with Corrupt.
namespace strake::fuzz {

bool log(Bytes records);
bool checkpoint(Bytes entries);

}  // namespace strake::fuzz
