#pragma once
#include <string>

#include <strake/text.hpp>

#include "base/codec.hpp"

// Writes messages as a later release might, with additions that this one does not know.
namespace strake::test::later {

template <class T>
struct Within {
  static constexpr bool extensible = true;
  T value;
};

// The value's bytes as part of a message.
template <class T>
std::string bytes(const T& value) {
  const Buffer wrapped = encode(Within<T>{value});
  return std::string(text_of(wrapped.bytes().first(wrapped.size() - 1)));
}

// Those of a struct that has gained a field, of the kind Skippable or Required.
template <template <class> class Field, class T>
std::string with_field(const T& value) {
  struct Gained {
    Field<std::string> note;
  };
  std::string known = bytes(value);
  known.pop_back();  // The count of added fields.
  return known + bytes(Gained{{"from the future"}});
}

// Those of a struct, with `replacement` for one of its fields.
template <class T, class Field>
std::string replacing(const T& value, Field T::* field, const std::string& replacement) {
  std::string all;
  boost::pfr::for_each_field(value, [&](const auto& each) {
    all += static_cast<const void*>(&each) == &(value.*field) ? replacement : bytes(each);
  });
  return all + '\0';
}

// Those of a variant, with `replacement` for what it holds.
template <class... T>
std::string holding(const std::variant<T...>& value, const std::string& replacement) {
  return static_cast<char>(value.index()) + replacement;
}

struct Alternative {
  static constexpr bool added_later = true;
  std::string note = "from the future";
  std::vector<std::uint64_t> numbers{1, 2, 3};
};

// Those of a variant that holds a new alternative.
template <class Variant>
std::string new_alternative() {
  return bytes(boost::mp11::mp_push_back<Variant, Alternative>(Alternative{}));
}

inline Buffer frame(const std::string& bytes) { return Buffer::copy(bytes_of(bytes)); }

}  // namespace strake::test::later
