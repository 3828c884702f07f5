#pragma once
#include <sys/mman.h>

#include <atomic>
#include <cerrno>
#include <cstdint>
#include <span>
#include <system_error>
#include <type_traits>

namespace strake::bench {

// An array that starts as zeros and is shared with processes forked later. Only the pages that
// are touched take memory.
template <class T>
class Shared {
  static_assert(std::is_trivially_destructible_v<T>);

 public:
  explicit Shared(std::size_t count = 1) {
    void* memory = mmap(nullptr, count * sizeof(T), PROT_READ | PROT_WRITE,
                        MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (memory == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "mmap");
    items_ = {static_cast<T*>(memory), count};
  }
  Shared(const Shared&) = delete;
  Shared& operator=(const Shared&) = delete;
  ~Shared() { munmap(items_.data(), items_.size_bytes()); }

  T& operator[](std::size_t index) const { return items_[index]; }
  T* operator->() const { return items_.data(); }
  [[nodiscard]] std::size_t size() const { return items_.size(); }

 private:
  std::span<T> items_;
};

// A number that threads and processes change without a lock.
class Counter {
 public:
  [[nodiscard]] std::uint64_t get() const { return value_.load(); }
  // These return the value before.
  std::uint64_t add(std::uint64_t amount = 1) {
    return amount == 0 ? get() : value_.fetch_add(amount);
  }
  std::uint64_t raise_to(std::uint64_t value) {
    std::uint64_t before = get();
    while (before < value && !value_.compare_exchange_weak(before, value)) {
    }
    return before;
  }

 private:
  std::atomic<std::uint64_t> value_ = 0;
};

}  // namespace strake::bench
