#pragma once
#include <array>
#include <cstring>
#include <optional>
#include <stdexcept>
#include <type_traits>

#include <strake/strake.hpp>

// A block is a file of parts. Its index finds a part by number.
namespace yard {

// 72 bytes. weight_and_clash.py reads the same layout.
struct Part {
  std::array<char, 16> number{};   // Padded with zeros.
  double weight = 0;               // In kilograms.
  std::array<double, 3> corner{};  // Of its bounding box, in metres.
  std::array<double, 3> size{};

  [[nodiscard]] std::string_view name() const {
    return {number.data(), strnlen(number.data(), number.size())};
  }
  bool operator==(const Part&) const = default;
};

template <class T>
  requires std::is_trivially_copyable_v<T>
strake::Bytes encode(const T& value) {
  return std::as_bytes(std::span(&value, 1));
}

// A copy, so it outlives the transaction.
template <class T>
  requires std::is_trivially_copyable_v<T>
T decode(strake::Bytes bytes) {
  if (bytes.size() != sizeof(T)) throw std::runtime_error("an object is not of the expected type");
  T value;
  std::memcpy(&value, bytes.data(), sizeof value);
  return value;
}

template <class T>
std::optional<T> find(strake::View& view, strake::ObjectId id) {
  const auto bytes = view.find(id);
  return bytes ? std::optional(decode<T>(*bytes)) : std::nullopt;
}

}  // namespace yard
