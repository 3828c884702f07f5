#pragma once
#include <algorithm>
#include <bit>
#include <cstring>
#include <memory>
#include <utility>

#include <strake/ids.hpp>

namespace strake {

static_assert(std::endian::native == std::endian::little, "formats are stored as they lie");

template <class T>
[[nodiscard]] T load(const std::byte* from) {
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

template <class T>
void store(std::byte* to, const T& value) {
  std::memcpy(to, &value, sizeof value);
}

// Starts bringing up to `most` of the bytes into the processor's cache. A few are enough for a
// reader that goes straight through, but not for one that hops.
inline void warm(Bytes bytes, std::size_t most = 512) {
  constexpr std::uintptr_t line = 64;
  const auto begin = reinterpret_cast<std::uintptr_t>(bytes.data());
  const std::uintptr_t end = begin + std::min(bytes.size(), most);
  for (std::uintptr_t at = begin / line * line; at < end; at += line) {
    __builtin_prefetch(bytes.data() + (at - begin));
    asm volatile("");  // GCC drops a loop, and any function, that does nothing but prefetch.
  }
}

template <class T>
void warm_one(const T& item) {
  warm(std::as_bytes(std::span(&item, 1)), sizeof item);
}

template <class Range>
void warm_all(const Range& items, std::size_t most = 2048) {
  warm(std::as_bytes(std::span(items.data(), items.size())), most);
}

// Returns the end of the copy. GCC 12 compiles std::ranges::copy of const bytes to a loop.
inline std::byte* copy_bytes(Bytes bytes, std::byte* to) {
  return std::copy_n(bytes.data(), bytes.size(), to);
}

// Bytes that are shared by copies and by threads, and are immutable while they are.
class Buffer {
 public:
  Buffer() = default;
  // Shares bytes that `owner` keeps alive.
  template <class Owner>
  Buffer(std::shared_ptr<Owner> owner, Bytes bytes)
      : data_(std::move(owner), bytes.data()), size_(bytes.size()) {}

  // What is allocated for `size` bytes. Nearly full pages all get the same, so that each fits the
  // hole that another left: otherwise the heap grows as they change size.
  [[nodiscard]] static constexpr std::size_t capacity_for(std::size_t size) {
    constexpr std::size_t full_page = 8192 - 2 * overhead;
    return size > full_page / 4 * 3 ? std::max(size, full_page) : size;
  }
  static constexpr std::size_t overhead = 32;

  // Allocates `size` bytes, 8-byte aligned, for `fill(std::byte*)` to write.
  template <class Fill>
  [[nodiscard]] static Buffer build(std::size_t size, Fill fill) {
    auto* const block = static_cast<std::byte*>(::operator new(overhead + capacity_for(size)));
    Buffer buffer(std::allocate_shared<std::byte>(InFront<std::byte>{block}),
                  {block + overhead, size});
    fill(block + overhead);
    return buffer;
  }

  [[nodiscard]] static Buffer copy(Bytes bytes) {
    return build(bytes.size(), [&](std::byte* to) { copy_bytes(bytes, to); });
  }

  // Refers to bytes that outlive it and all its copies, which then cost no atomic operations.
  [[nodiscard]] static Buffer borrow(Bytes bytes) { return {std::shared_ptr<void>(), bytes}; }

  [[nodiscard]] const std::byte* data() const { return data_.get(); }
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] Bytes bytes() const { return {data(), size_}; }
  // The bytes, to be changed, if it alone keeps them alive. Otherwise null.
  [[nodiscard]] std::byte* if_unshared() {
    // Counting one more owner orders what follows after other threads' last use of the bytes.
    const bool is_alone = data_.use_count() == 1 && std::shared_ptr(data_).use_count() == 2;
    return is_alone ? const_cast<std::byte*>(data()) : nullptr;  // NOLINT(*-const-cast)
  }
  // Keeps all of the bytes alive.
  [[nodiscard]] Buffer part(std::size_t offset, std::size_t size) const {
    return {data_, bytes().subspan(offset, size)};
  }

 private:
  // Puts the count of owners in front of the bytes, so that one memory miss brings both.
  template <class T>
  struct InFront {
    using value_type = T;

    explicit InFront(std::byte* at) : block(at) {}
    template <class Other>
    explicit InFront(const InFront<Other>& other) : block(other.block) {}
    T* allocate(std::size_t /*one*/) {
      static_assert(sizeof(T) <= overhead);
      return reinterpret_cast<T*>(block);
    }
    void deallocate(T* counts, std::size_t /*one*/) { ::operator delete(counts); }
    bool operator==(const InFront&) const = default;

    std::byte* block;
  };

  std::shared_ptr<const std::byte> data_;
  std::size_t size_ = 0;
};

}  // namespace strake
