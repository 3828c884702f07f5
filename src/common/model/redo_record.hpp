#pragma once
#include <optional>

#include "base/codec.hpp"
#include "model/adds.hpp"
#include "model/limits.hpp"

namespace strake {

// One change to one object. Redo describes the encoding.
struct RedoRecord {
  enum class Operation : std::uint8_t { put, patch, erase, clear };

  static constexpr int operation_shift = 30;
  static constexpr int kind_shift = 28;
  static constexpr std::size_t header_size = 8;
  // The kinds of a patch, which has no other use for that field.
  static constexpr Kind extending{1};
  static constexpr Kind adding{2};

  // Takes the first record off `records`. Throws Malformed.
  [[nodiscard]] static RedoRecord take(Bytes& records) {
    const auto next = [&](std::size_t size) {
      if (size > records.size()) throw Malformed("a redo record is cut short");
      return std::exchange(records, records.subspan(size)).first(size);
    };
    const std::byte* header = next(header_size).data();
    const auto description = load<std::uint32_t>(header + sizeof(Serial));
    const auto operation = static_cast<Operation>(description >> operation_shift);
    const auto kind = static_cast<Kind>(description >> kind_shift & 3);
    const std::size_t size = description & ((1U << kind_shift) - 1);
    if (kind > Kind::internal || size > limits::stored_object) {
      throw Malformed("a redo record has a bad header");
    }
    const std::uint32_t offset =
        operation == Operation::patch ? load<std::uint32_t>(next(sizeof offset).data()) : 0;
    return {operation, offset, {load<Serial>(header), kind, next(size)}};
  }

  [[nodiscard]] bool extends() const {
    return operation == Operation::patch && object.kind == extending;
  }
  [[nodiscard]] bool adds() const { return operation == Operation::patch && object.kind == adding; }

  // The size that this patch gives `old`. Nothing if the patch misses, and so changes nothing.
  [[nodiscard]] std::optional<std::size_t> patched_size(const Object& old) const {
    const std::size_t size = old.bytes.size();
    if (adds()) return Adds(object.bytes).fit(old) ? std::optional(size) : std::nullopt;
    const std::size_t end = offset + object.bytes.size();
    if (offset > size || end > (extends() ? limits::stored_object : size)) return std::nullopt;
    return std::max(size, end);
  }
  // Applies this patch to a copy of an object, which has room for patched_size().
  void patch(std::byte* copy) const {
    if (adds()) return Adds(object.bytes).apply(copy);
    copy_bytes(object.bytes, copy + offset);
  }

  Operation operation;
  std::uint32_t offset;
  Object object;
};

}  // namespace strake
