#pragma once
#include <sys/mman.h>

#include <cstdint>
#include <span>

namespace strake {

// For large, new memory that is about to be filled: faults for its small pages would take ten
// times as long as the copy. It is only advice.
inline void prefer_huge_pages(std::span<std::byte> memory) {
  constexpr std::size_t huge = std::size_t{2} << 20;
  if (memory.size() < 2 * huge) return;
  memory = memory.subspan(-reinterpret_cast<std::uintptr_t>(memory.data()) % huge);
  madvise(memory.data(), memory.size() / huge * huge, MADV_HUGEPAGE);
}

}  // namespace strake
