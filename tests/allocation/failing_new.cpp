#include "allocation/failing_new.hpp"

#include <cstdlib>
#include <new>

// NOLINTBEGIN(*-no-malloc, *-owning-memory, readability-inconsistent-declaration-parameter-name)
[[gnu::noinline]] void* operator new(std::size_t size) {
  using strake::sim::allocation_fails;
  if (strake::sim::before_allocation) strake::sim::before_allocation(size);
  void* block = allocation_fails && allocation_fails() ? nullptr : std::malloc(size);
  if (block == nullptr) throw std::bad_alloc();
  return block;
}

// The sanitizers supply each form separately, so every one that pairs with these is replaced.
[[gnu::noinline]] void* operator new(std::size_t size, const std::nothrow_t& /*tag*/) noexcept {
  return std::malloc(size);
}
[[gnu::noinline]] void operator delete(void* block) noexcept { std::free(block); }
[[gnu::noinline]] void operator delete(void* block, std::size_t /*size*/) noexcept {
  std::free(block);
}
// NOLINTEND(*-no-malloc, *-owning-memory, readability-inconsistent-declaration-parameter-name)
