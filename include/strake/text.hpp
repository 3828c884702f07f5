#pragma once
#include <string_view>

#include <strake/ids.hpp>

// The same memory seen as bytes or as text. Nothing is copied, so lifetimes carry over.
namespace strake {

[[nodiscard]] inline Bytes bytes_of(std::string_view text) noexcept {
  return std::as_bytes(std::span(text));
}

[[nodiscard]] inline std::string_view text_of(Bytes bytes) noexcept {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

}  // namespace strake
