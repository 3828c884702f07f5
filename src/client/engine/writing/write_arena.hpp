#pragma once
#include <memory>

#include "base/buffer.hpp"
#include "base/containers.hpp"
#include "model/limits.hpp"

namespace strake::client {

// Holds the bytes of a transaction's small writes side by side, and frees them all at its end.
class WriteArena {
 public:
  static constexpr std::size_t largest = 2 * limits::kib;

  // The copy is 8-byte aligned.
  [[nodiscard]] Bytes copy(Bytes bytes) {
    const std::size_t padded = std::max<std::size_t>((bytes.size() + 7) / 8 * 8, 8);
    if (padded > free_.size()) add_block();
    std::byte* const to = std::exchange(free_, free_.subspan(padded)).data();
    size_ += padded;
    return {to, copy_bytes(bytes, to)};
  }
  [[nodiscard]] std::size_t size() const { return size_; }

 private:
  void add_block() {
    const std::size_t size = std::clamp(3 * size_, largest, 64 * limits::kib);
    free_ = {blocks_.emplace_back(std::make_unique_for_overwrite<std::byte[]>(size)).get(), size};
  }

  SmallVector<std::unique_ptr<std::byte[]>, 4> blocks_;
  std::span<std::byte> free_;
  std::size_t size_ = 0;
};

}  // namespace strake::client
