#pragma once
#include <cstdint>

namespace strake {

// The entries that this thread has visited in the server's tables, or the leaves of a tree, so that
// tests can bound the work that clients cause.
inline thread_local std::uint64_t steps_taken = 0;

}  // namespace strake
