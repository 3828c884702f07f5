#pragma once
#include <optional>

#include "model/page.hpp"

namespace strake {

// One transaction's adds to one object, in order, as its redo record has them:
//
//   for each: u32 offset, u64 amount
//
// Each adds to the little-endian 64-bit integer at its offset, and the sum wraps.
class Adds {
 public:
  static constexpr std::size_t integer_size = sizeof(std::uint64_t);

  explicit Adds(Bytes encoded = {}) : encoded_(encoded) {}
  [[nodiscard]] bool is_well_formed() const;
  [[nodiscard]] bool is_full() const { return count() == most; }
  // The encoding of these and one more.
  [[nodiscard]] Buffer with(std::uint32_t offset, std::uint64_t amount) const;

  // How many bytes the object needs.
  [[nodiscard]] std::size_t reach() const;
  [[nodiscard]] bool fit(const std::optional<Object>& object) const {
    return object && object->kind == Kind::plain && reach() <= object->bytes.size();
  }
  // To the bytes of an object that they fit.
  void apply(std::byte* object) const;

 private:
  static constexpr std::size_t entry_size = sizeof(std::uint32_t) + integer_size;
  static constexpr std::size_t most = 256;

  [[nodiscard]] std::size_t count() const { return encoded_.size() / entry_size; }
  [[nodiscard]] std::size_t offset_of(std::size_t index) const;
  [[nodiscard]] std::uint64_t amount_of(std::size_t index) const;

  Bytes encoded_;
};

}  // namespace strake
