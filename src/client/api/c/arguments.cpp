#include "api/c/arguments.hpp"

#include <cstring>

#include <fmt/core.h>
#include <strake/errors.hpp>
#include <strake/text.hpp>

namespace strake::c {
namespace {

// No struct will grow to this, so a larger size was never set.
constexpr std::size_t largest_struct = 4096;

std::size_t size_of_struct(const void* start) {
  std::size_t size = 0;
  std::memcpy(&size, not_null(start, "the struct"), sizeof size);
  if (size < sizeof size || size % sizeof size != 0 || size > largest_struct) {
    throw Misuse(fmt::format("a struct's `size` is {}: set it to the struct's sizeof", size));
  }
  return size;
}

}  // namespace

void refuse_null(const char* what) { throw Misuse(fmt::format("{} is null: pass one", what)); }

void check_count(std::size_t count, std::size_t each, const char* what) {
  constexpr std::size_t address_space = std::size_t{1} << 47;
  if (count > address_space / each) {
    throw Misuse(fmt::format("{} cannot be {} long: pass its real length", what, count));
  }
}

Bytes to_bytes(strake_bytes bytes) {
  return to_span(static_cast<const std::byte*>(bytes.data), bytes.size, "the data");
}

std::string_view to_key(strake_bytes key) { return key.size == 0 ? "" : text_of(to_bytes(key)); }

std::chrono::milliseconds to_milliseconds(std::uint64_t count) {
  using std::chrono::milliseconds;
  return milliseconds(std::min<std::uint64_t>(count, milliseconds::max().count()));
}

void copy_in(const void* from, std::span<std::byte> to) {
  const Bytes given(static_cast<const std::byte*>(from), size_of_struct(from));
  const std::size_t known = std::min(given.size(), to.size());
  if (std::ranges::any_of(given.subspan(known),
                          [](std::byte byte) { return byte != std::byte{}; })) {
    throw Misuse(
        "a struct sets a field that this version of the library lacks: install a newer one");
  }
  std::ranges::copy(given.first(known), to.begin());
}

void copy_out(Bytes from, void* to) {
  const auto fields =
      std::span(static_cast<std::byte*>(to), size_of_struct(to)).subspan(sizeof(std::size_t));
  from = from.subspan(sizeof(std::size_t));
  std::ranges::fill(fields, std::byte{});
  std::ranges::copy(from.first(std::min(from.size(), fields.size())), fields.begin());
}

strake_txn_id to_c(const TransactionId& id) {
  strake_txn_id text{};
  copy_text(id.to_string(), text.text);
  return text;
}

void escape_nuls(std::string& label) {
  for (std::size_t at = 0; (at = label.find('\0', at)) != std::string::npos;)
    label.replace(at, 1, "\\x00");
}

char* new_text(std::string_view text) {
  auto* copy = new char[text.size() + 1];
  copy_text(text, {copy, text.size() + 1});
  return copy;
}

void copy_text(std::string_view text, std::span<char> to) {
  std::size_t size = std::min(text.size(), to.size() - 1);
  const auto continues_character = [&] {
    return (static_cast<unsigned char>(text[size]) >> 6) == 2;
  };
  while (size > 0 && size < text.size() && continues_character()) --size;
  to[text.copy(to.data(), size)] = '\0';
}

}  // namespace strake::c

strake_bytes strake_text(const char* text) { return {text, strake::c::or_empty(text).size()}; }

void strake_free(char* text) { delete[] text; }  // NOLINT(readability-non-const-parameter)
