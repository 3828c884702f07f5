#pragma once
#include <cstdint>
#include <optional>

#include "base/heap_use.hpp"

namespace strake::heap {

// The machine's settings for the allocator outrank a program's, and are read before main(). If
// there are any, this runs the program again in the same process, under its own. Call it first of
// all. Throws Misuse if that fails.
void use_own_settings(char** arguments);

// From now on the heap grows into memory that a background thread has already touched, and keeps
// what it has. Touching a fresh huge page takes up to a millisecond, and a filling cache would
// otherwise spend that on the commit path a hundred times a second. Free memory goes back to the
// system only when the process nears `limit` resident bytes, and only as much as must.
void keep_memory_ready(std::uint64_t limit);

// Each thread keeps up to about 25 MB of what it has freed, for speed, and a server has scores of
// threads. So under a lower limit than this, each should call stop_caching().
inline constexpr std::uint64_t least_limit_for_caching = std::uint64_t{2} << 30;
void stop_caching();

// This takes the allocator's locks, so it gives nothing if it has answered very recently.
[[nodiscard]] std::optional<HeapUse> measure();

}  // namespace strake::heap
