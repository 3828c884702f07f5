#include "base/huge_pages.hpp"

namespace strake {

// Windows gives large pages only to accounts that may lock memory.
void prefer_huge_pages(std::span<std::byte> /*memory*/) {}

}  // namespace strake
