#pragma once
#include <cstddef>
#include <span>

namespace strake {

// For large, new memory that is about to be filled: faults for its small pages would take ten
// times as long as the copy. It is only advice.
void prefer_huge_pages(std::span<std::byte> memory);

}  // namespace strake
