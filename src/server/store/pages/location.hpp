#pragma once
#include <cstdint>

namespace strake::storage {

// Where an image lies in the page file, in 56 bits. An empty page lies nowhere, and has size 0.
class Location {
 public:
  static constexpr std::uint64_t unit = 64;  // Of both offset and size.
  static constexpr std::size_t bytes = 7;
  static constexpr int size_bits = 17;
  static constexpr std::uint64_t largest = ((1U << size_bits) - 1) * unit;

  Location() = default;
  explicit Location(std::uint64_t bits) : bits_(bits) {}
  Location(std::uint64_t offset, std::uint64_t size)
      : bits_(offset / unit << size_bits | size / unit) {}

  [[nodiscard]] std::uint64_t bits() const { return bits_; }
  [[nodiscard]] std::uint64_t offset() const { return (bits_ >> size_bits) * unit; }
  [[nodiscard]] std::uint64_t size() const { return (bits_ & ((1U << size_bits) - 1)) * unit; }
  [[nodiscard]] std::uint64_t end() const { return offset() + size(); }
  bool operator==(const Location&) const = default;

 private:
  std::uint64_t bits_ = 0;
};

}  // namespace strake::storage
