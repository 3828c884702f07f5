#pragma once
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include <strake/ids.hpp>

namespace strake {

// A transactional map from keys to object ids. Keys are any bytes, in the order of memcmp.
enum class IndexId : std::uint32_t {};

// The keys from `from` up to, but not including, `before`. By default, all of them.
struct KeyRange {
  std::string from{};
  std::optional<std::string> before{};

  // The keys that begin with `prefix`.
  [[nodiscard]] static KeyRange prefix(std::string_view prefix);
  // The keys that are in both.
  [[nodiscard]] KeyRange within(const KeyRange& other) const;
};

enum class Order : std::uint8_t { ascending, descending };

// A name or key, and what it stands for.
template <class Id>
struct Binding {
  std::string_view key;
  Id id{};
};

}  // namespace strake
