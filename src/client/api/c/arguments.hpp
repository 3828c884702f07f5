#pragma once
#include <algorithm>
#include <chrono>
#include <vector>

#include <strake/strake.h>
#include <strake/ids.hpp>

// From C's values to C++'s and back. Each refusal is Misuse, and names the argument as `what`.
namespace strake::c {

[[noreturn]] void refuse_null(const char* what);

template <class T>
[[nodiscard]] T* not_null(T* pointer, const char* what) {
  if (pointer == nullptr) [[unlikely]] {
    refuse_null(what);
  }
  return pointer;
}

void check_count(std::size_t count, std::size_t each, const char* what);

template <class T>
[[nodiscard]] std::span<T> to_span(T* first, std::size_t count, const char* what) {
  if (count == 0) return {};
  check_count(count, sizeof(T), what);
  return {not_null(first, what), count};
}

template <class Id, class Number>
[[nodiscard]] std::vector<Id> to_ids(const Number* first, std::size_t count) {
  const auto numbers = to_span(first, count, "the array of ids");
  std::vector<Id> ids(count);
  std::ranges::transform(numbers, ids.begin(), [](Number number) { return Id{number}; });
  return ids;
}

[[nodiscard]] Bytes to_bytes(strake_bytes bytes);
[[nodiscard]] std::string_view to_key(strake_bytes key);
[[nodiscard]] inline std::string_view or_empty(const char* text) {
  return text != nullptr ? text : "";
}
[[nodiscard]] std::chrono::milliseconds to_milliseconds(std::uint64_t count);

// These copy between a caller's struct that begins with its size, and this version's.
void copy_in(const void* from, std::span<std::byte> to);
void copy_out(Bytes from, void* to);

// Fields that the caller's version lacks are zero, as all are for null.
template <class Options>
[[nodiscard]] Options to_options(const Options* given) {
  Options options{};
  if (given != nullptr) copy_in(given, std::as_writable_bytes(std::span(&options, 1)));
  return options;
}

template <class Struct>
void fill(Struct* to, const Struct& from) {
  copy_out(std::as_bytes(std::span(&from, 1)), to);
}

template <class Id>
  requires std::is_enum_v<Id>
[[nodiscard]] auto to_c(Id id) {
  return static_cast<std::underlying_type_t<Id>>(id);
}

template <class Id>
[[nodiscard]] auto to_c(const std::optional<Id>& id) {
  return to_c(id.value_or(Id{}));
}

[[nodiscard]] inline strake_bytes to_c(Bytes bytes) {
  static constexpr std::uint64_t nothing = 0;  // Null would say that there is no such object.
  return {bytes.empty() ? static_cast<const void*>(&nothing) : bytes.data(), bytes.size()};
}

[[nodiscard]] strake_txn_id to_c(const TransactionId& id);
// For strake_free().
[[nodiscard]] char* new_text(std::string_view text);
// Spells each NUL as \x00, so that C gets the whole label.
void escape_nuls(std::string& label);
// Terminates it, and cuts it between two characters if it does not fit.
void copy_text(std::string_view text, std::span<char> to);

}  // namespace strake::c
