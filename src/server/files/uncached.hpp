#pragma once
#include <cstdint>
#include <limits>

#include "store/disk/directory.hpp"

// Whoever looks for rot calls these first, since the operating system answers a read from its cache
// whatever has become of the disk. They change no file, and leave any failure to the read.
namespace strake {

// Writes out the file's first `bytes`, and drops them from the cache.
void drop_cached(const Directory& folder, const std::string& name,
                 std::uint64_t bytes = std::numeric_limits<std::uint64_t>::max());
// Likewise for all of each file in the folder. Throws DiskError if that cannot be listed.
void drop_cached(const Directory& folder);

}  // namespace strake
