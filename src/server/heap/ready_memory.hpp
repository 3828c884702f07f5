#pragma once
#include <cstdint>
#include <filesystem>
#include <optional>

#include "base/heap_use.hpp"

namespace strake::heap {

// From now on the heap grows into memory that a background thread has already touched, and keeps
// what it has. Touching a fresh huge page takes up to 4 ms, and a filling cache would otherwise
// spend that on the commit path a hundred times a second. So all that the database in `folder` can
// use is touched at once. Free memory goes back to the system only when the process nears `limit`
// resident bytes.
void keep_memory_ready(std::uint64_t limit, const std::filesystem::path& folder);

// This takes the allocator's locks, so it gives nothing if it has answered very recently.
[[nodiscard]] std::optional<HeapUse> measure();

}  // namespace strake::heap
