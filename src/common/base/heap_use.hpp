#pragma once
#include <cstdint>

namespace strake {

// What a process's heap takes at one moment, in bytes.
struct HeapUse {
  std::uint64_t allocated = 0;  // With the allocator's rounding and tables.
  std::uint64_t holes = 0;      // Free, but only for objects of the size that left them.
};

}  // namespace strake
