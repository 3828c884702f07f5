#pragma once
#include <functional>
#include <memory>
#include <new>
#include <optional>
#include <string_view>

#include "base/codec.hpp"
#include "store/disk/disk.hpp"

// Checksummed bytes on their way to and from the disk. A frame is
//
//   u64 checksum of the rest, u32 size of the payload, the payload
namespace strake::storage {

inline constexpr std::size_t frame_header = 12;

constexpr std::uint64_t round_up(std::uint64_t size, std::uint64_t unit = block_size) {
  return (size + unit - 1) / unit * unit;
}
constexpr std::uint64_t round_down(std::uint64_t size, std::uint64_t unit = block_size) {
  return size / unit * unit;
}
// Subtraction that stops at zero.
constexpr std::uint64_t excess(std::uint64_t amount, std::uint64_t over) {
  return amount > over ? amount - over : 0;
}

// Reusable memory that is aligned for the disk.
class Blocks {
 public:
  // At least `size` bytes, in whole blocks. Earlier contents are lost.
  [[nodiscard]] std::span<std::byte> get(std::size_t size);
  // The same, filled from the file.
  [[nodiscard]] Bytes read(File& file, std::uint64_t offset, std::size_t size);

 private:
  static constexpr std::align_val_t alignment{block_size};
  struct Free {
    void operator()(std::byte* memory) const { ::operator delete(memory, alignment); }
  };
  std::unique_ptr<std::byte, Free> memory_;
  std::size_t capacity_ = 0;
};

[[nodiscard]] std::uint64_t checksum(Bytes bytes, std::uint64_t seed);

// Hands some bytes to its argument, piece by piece and in order, each time that it is called.
using Pieces = std::function<void(const std::function<void(Bytes)>&)>;
// The same as if they lay together.
[[nodiscard]] std::uint64_t checksum_of_pieces(const Pieces& pieces, std::uint64_t seed);

// Completes the header of a frame whose payload is in place, and zeroes the rest of `frame`.
void seal(std::span<std::byte> frame, std::size_t payload_size, std::uint64_t seed);

// Encodes `value` as a frame of whole blocks.
template <class T>
[[nodiscard]] Bytes seal(Blocks& memory, const T& value, std::uint64_t seed) {
  const std::size_t size = encoded_size(value);
  const auto frame = memory.get(frame_header + size);
  encode_into(frame.data() + frame_header, value);
  seal(frame, size, seed);
  return frame;
}

// The size that the frame at the front of `bytes` claims, header included.
[[nodiscard]] inline std::uint64_t frame_size(Bytes bytes) {
  return frame_header + load<std::uint32_t>(bytes.data() + 8);
}

// The payload of the frame at the front of `bytes`, if it is whole.
[[nodiscard]] std::optional<Bytes> unseal(Bytes bytes, std::uint64_t seed);

// Throws Corrupt.
[[noreturn]] void report_damage(const Disk& disk, const std::string& file, std::uint64_t offset,
                                std::string_view what);
// Throws Corrupt if there is no such file.
[[nodiscard]] std::unique_ptr<File> open_existing(Disk& disk, const std::string& file);
[[nodiscard]] bool holds_nothing(Disk& disk, const std::string& folder);
// Makes a file of `size` zeros, or leaves nothing behind if there is no room.
[[nodiscard]] std::unique_ptr<File> create_reserved(Disk& disk, const std::string& file,
                                                    std::uint64_t size);

}  // namespace strake::storage
