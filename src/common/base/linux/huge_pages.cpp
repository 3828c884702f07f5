#include "base/huge_pages.hpp"

#include <sys/mman.h>

#include <cstdint>

namespace strake {

void prefer_huge_pages(std::span<std::byte> memory) {
  constexpr std::size_t huge = std::size_t{2} << 20;
  if (memory.size() < 2 * huge) return;
  memory = memory.subspan(-reinterpret_cast<std::uintptr_t>(memory.data()) % huge);
  madvise(memory.data(), memory.size() / huge * huge, MADV_HUGEPAGE);
}

}  // namespace strake
