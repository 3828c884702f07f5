#pragma once
#include <cstdint>
#include <string>

namespace strake::bench {

// Adds objects that no profile uses, until the database has at least `objects` of them, and returns
// how many it added. They have no bytes, but lie 40 to a page as the model's do. So they take as
// many ids, extents and rows of the page table as real ones, in a twentieth of the disk.
std::uint64_t load_cold(const std::string& url, std::uint64_t objects, std::size_t connections);

}  // namespace strake::bench
