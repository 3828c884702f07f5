#pragma once
#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>
#include <initializer_list>
#include <memory>
#include <span>
#include <type_traits>

namespace strake {

// A vector of plain values that has the first `inline_count` inside it. Unlike a SmallVector it
// never points into itself, so moving one, or copying a small one, is a few instructions.
template <class T, std::uint32_t inline_count>
class FlatVector {
  static_assert(std::is_trivially_copyable_v<T>);

 public:
  using value_type = T;

  FlatVector() = default;
  FlatVector(std::initializer_list<T> items) { assign({items.begin(), items.size()}); }
  FlatVector(const FlatVector& other) { *this = other; }
  FlatVector(FlatVector&& other) noexcept { take(other); }
  ~FlatVector() { release(); }

  FlatVector& operator=(const FlatVector& other) {
    if (is_inline() && other.is_inline()) [[likely]] {
      storage_ = other.storage_;
      size_ = other.size_;
    } else if (this != &other) {
      assign(other);
    }
    return *this;
  }
  FlatVector& operator=(FlatVector&& other) noexcept {
    if (this == &other) return *this;
    release();
    take(other);
    return *this;
  }

  [[nodiscard]] T* data() { return is_inline() ? storage_.items.data() : storage_.heap; }
  [[nodiscard]] const T* data() const {
    return is_inline() ? storage_.items.data() : storage_.heap;
  }
  [[nodiscard]] T* begin() { return data(); }
  [[nodiscard]] T* end() { return data() + size_; }
  [[nodiscard]] const T* begin() const { return data(); }
  [[nodiscard]] const T* end() const { return data() + size_; }
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] std::size_t capacity() const { return capacity_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] T& operator[](std::size_t index) { return data()[index]; }
  [[nodiscard]] const T& operator[](std::size_t index) const { return data()[index]; }
  [[nodiscard]] const T& front() const { return data()[0]; }
  [[nodiscard]] T& back() { return data()[size_ - 1]; }
  [[nodiscard]] const T& back() const { return data()[size_ - 1]; }
  bool operator==(const FlatVector& other) const { return std::ranges::equal(*this, other); }

  void clear() { size_ = 0; }
  void reserve(std::size_t count) {
    if (count > capacity_) [[unlikely]]
      grow(count);
  }
  void resize(std::size_t count) {
    reserve(count);
    if (count > size_) std::fill(end(), begin() + count, T{});
    size_ = static_cast<std::uint32_t>(count);
  }
  void push_back(T item) { emplace_back() = item; }
  T& emplace_back() {
    reserve(std::size_t{size_} + 1);
    return data()[size_++] = T{};
  }

  // `items` are not its own.
  void assign(std::span<const T> items) { replace(begin(), end(), items); }
  // Puts `items`, which are not its own, in place of those from `first` up to `last`.
  void replace(const T* first, const T* last, std::span<const T> items) {
    const auto at = static_cast<std::size_t>(first - data());
    const auto after = static_cast<std::size_t>(end() - last);
    reserve(at + items.size() + after);
    T* const place = data() + at;
    if (after > 0) std::memmove(place + items.size(), end() - after, after * sizeof(T));
    std::ranges::copy(items, place);
    size_ = static_cast<std::uint32_t>(at + items.size() + after);
  }

 private:
  [[nodiscard]] bool is_inline() const { return capacity_ == inline_count; }

  [[gnu::noinline]] void grow(std::size_t count) {
    count = std::max<std::size_t>(count, std::size_t{2} * size_);
    T* const larger = std::allocator<T>().allocate(count);
    std::ranges::copy(*this, larger);
    release();
    storage_.heap = larger;
    capacity_ = static_cast<std::uint32_t>(count);
  }

  void release() {
    if (!is_inline()) [[unlikely]]
      std::allocator<T>().deallocate(storage_.heap, capacity_);
  }

  void take(FlatVector& other) {
    storage_ = other.storage_;
    size_ = other.size_;
    capacity_ = other.capacity_;
    other.size_ = 0;
    other.capacity_ = inline_count;
  }

  union Storage {
    std::array<T, inline_count> items{};
    T* heap;
  } storage_{};
  std::uint32_t size_ = 0;
  std::uint32_t capacity_ = inline_count;
};

}  // namespace strake
