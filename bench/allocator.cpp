#include <cstdlib>
#include <new>

#include "bench/measure/usage.hpp"

// jemalloc's settings. Thousands of caches are read at random, so huge pages save part of each
// miss. Giving memory back interrupts every core, so that is not done during a run. Any free
// block may be split, however large.
extern "C" {
const char* malloc_conf =
    "thp:always,metadata_thp:auto,dirty_decay_ms:-1,lg_extent_max_active_fit:64";
}

// Counts allocations, the library's included. A sanitizer has its own operators. Deleting is
// left to jemalloc's, which are told the size and so need not look it up.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
// NOLINTBEGIN(*-no-malloc,misc-new-delete-overloads,cert-dcl54-cpp)
void* operator new(std::size_t size) {
  ++strake::bench::allocations_by_this_thread;
  if (void* memory = std::malloc(size)) return memory;
  throw std::bad_alloc();
}
void* operator new[](std::size_t size) { return operator new(size); }
// NOLINTEND(*-no-malloc,misc-new-delete-overloads,cert-dcl54-cpp)
#endif
