#pragma once
#include <cstddef>
#include <optional>
#include <variant>

#include <boost/mp11/algorithm.hpp>

// How a later release adds to a message, so that an earlier one can still read it. The codec does
// the rest, and docs/internals/protocol.md says which to choose.
//
// Additions go at the end of their struct or variant, and are never moved or removed.
namespace strake {

// A field that was added to a struct. While it is empty, it takes no room.
template <class T, bool is_required>
struct AddedField {
  static constexpr bool required = is_required;
  std::optional<T> value;
};

// A reader that does not know this field goes on without it.
template <class T>
using Skippable = AddedField<T, false>;
// This field changes what its struct means, so a reader that does not know it refuses the struct.
template <class T>
using Required = AddedField<T, true>;

template <class T>
inline constexpr bool is_added_field = false;
template <class T, bool required>
inline constexpr bool is_added_field<AddedField<T, required>> = true;

// An alternative that was added to a variant says so with `static constexpr bool added_later`.
template <class T>
concept AddedAlternative = T::added_later;

// What a reader gets for an alternative that it does not know. If it has a static `in_place_of`,
// that also makes one for a known alternative which has something unknown that cannot be skipped.
// So the refusal goes no further than that variant.
template <class T>
concept StandIn = T::stands_in;

template <class T>
using IsStandIn = std::bool_constant<StandIn<T>>;
// The variant's size, if it has none.
template <class Variant>
inline constexpr std::size_t stand_in_index = boost::mp11::mp_find_if<Variant, IsStandIn>::value;

template <class T>
inline constexpr bool has_stand_in = false;
template <class... T>
inline constexpr bool has_stand_in<std::variant<T...>> = (StandIn<T> || ...);

}  // namespace strake
