#pragma once
#include <cstddef>
#include <cstdint>

namespace strake::coherence {

// An address that is kept only to be warmed. What lay there may have moved or gone.
using Hint = std::uintptr_t;

[[nodiscard]] inline Hint hint_of(const void* item) { return reinterpret_cast<Hint>(item); }

// Starts bringing memory into the processor's cache, and taking it from the others' caches.
inline void warm_to_write(Hint begin, std::size_t bytes) {
  constexpr Hint line = 64;
  for (Hint at = begin / line * line; begin != 0 && at < begin + bytes; at += line) {
#ifdef __x86_64__
    asm volatile("prefetchw (%0)" : : "r"(at));  // The builtin gives this only with -march.
#else
    __builtin_prefetch(reinterpret_cast<const void*>(at), 1);
    asm volatile("");
#endif
  }
}

}  // namespace strake::coherence
