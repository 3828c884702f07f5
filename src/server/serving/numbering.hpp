#pragma once
#include <bit>
#include <optional>
#include <span>
#include <utility>

#include "base/flat_vector.hpp"

namespace strake::serving {

// A set of ids that numbers them from 0, in the order that they were added. Up to `usual` of them
// take no allocation, which a library's hash table cannot offer.
template <class Id, std::uint32_t usual>
class Numbering {
  static_assert(std::has_single_bit(usual));

 public:
  Numbering() { slots_.resize(slots_for_each * usual); }

  [[nodiscard]] std::size_t size() const { return ids_.size(); }
  [[nodiscard]] std::span<const Id> ids() const { return {ids_.data(), ids_.size()}; }

  [[nodiscard]] std::optional<std::size_t> find(Id id) const {
    const std::uint32_t slot = slots_[place_of(id)];
    return slot != 0 ? std::optional<std::size_t>(slot - 1) : std::nullopt;
  }

  // Gives its number, and whether it is new.
  std::pair<std::size_t, bool> add(Id id) {
    std::uint32_t& slot = slots_[place_of(id)];
    if (slot != 0) return {slot - 1, false};
    ids_.push_back(id);
    slot = static_cast<std::uint32_t>(size());
    if (slots_for_each * size() > slots_.size()) grow();
    return {size() - 1, true};
  }

 private:
  static constexpr std::uint32_t slots_for_each = 2;

  // The slot that has the id, or else the free one where it belongs.
  [[nodiscard]] std::size_t place_of(Id id) const {
    constexpr std::uint64_t golden_ratio = 0x9e37'79b9'7f4a'7c15;
    const auto bits = static_cast<std::uint64_t>(id);
    const std::size_t mask = slots_.size() - 1;
    std::size_t place = (bits ^ (bits >> 29)) * golden_ratio >> std::countl_zero(mask);
    while (slots_[place] != 0 && ids_[slots_[place] - 1] != id) place = (place + 1) & mask;
    return place;
  }

  void grow() {
    const std::size_t count = 4 * slots_.size();
    slots_.clear();
    slots_.resize(count);
    for (std::uint32_t number = 0; number < size(); ++number) {
      slots_[place_of(ids_[number])] = number + 1;
    }
  }

  FlatVector<Id, usual> ids_;
  FlatVector<std::uint32_t, slots_for_each * usual> slots_;  // A number plus 1, or 0 if it is free.
};

}  // namespace strake::serving
