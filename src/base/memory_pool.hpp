#pragma once
#include <atomic>
#include <cstddef>

namespace strake {

// Bounds what many holders keep in all. Each has a share of its own, and draws on the pool only for
// what it keeps beyond that. Thread-safe.
class MemoryPool {
 public:
  MemoryPool(std::size_t share, std::size_t size) : share_(share), size_(size) {}

  // Brings a holder's `drawn` into line with what it now keeps. If the pool has too little, the
  // holder must let go of everything, and then call this with zero.
  bool cover(std::size_t& drawn, std::size_t kept) {
    const std::size_t wanted = kept > share_ ? kept - share_ : 0;
    if (wanted == drawn) return true;
    const std::size_t total = drawn_ += wanted - drawn;
    const bool covered = wanted < drawn || total <= size_;
    drawn = wanted;
    return covered;
  }

 private:
  const std::size_t share_;
  const std::size_t size_;
  std::atomic<std::size_t> drawn_ = 0;
};

}  // namespace strake
