#pragma once
#include <array>
#include <functional>
#include <optional>
#include <type_traits>

#include <strake/index.hpp>
#include <strake/scan.hpp>

namespace strake {
namespace api {

// Whether a T may point into a transaction's memory, itself or as a container of such things.
template <class T>
inline constexpr bool borrows = false;
template <class T>
inline constexpr bool borrows<const T> = borrows<T>;
template <std::size_t Size>
inline constexpr bool borrows<std::span<const std::byte, Size>> = true;
template <>
inline constexpr bool borrows<std::string_view> = true;
template <>
inline constexpr bool borrows<Entry> = true;
template <class Id>
inline constexpr bool borrows<Binding<Id>> = true;
template <class T>
inline constexpr bool borrows<Scan<T>> = true;
template <class T, std::size_t Size>
inline constexpr bool borrows<std::array<T, Size>> = borrows<T>;
template <template <class...> class Holder, class... T>
inline constexpr bool borrows<Holder<T...>> = std::disjunction_v<std::bool_constant<borrows<T>>...>;

template <class F, class Argument>
using Result = std::decay_t<std::invoke_result_t<F&, Argument&>>;

// Calls `run` with a function that calls `f`, and returns the result of the last such call.
template <class Argument, class F, class Run>
Result<F, Argument> last_result(F& f, Run run) {
  if constexpr (std::is_void_v<Result<F, Argument>>) {
    run([&](Argument& argument) { std::invoke(f, argument); });
  } else {
    std::optional<Result<F, Argument>> result;
    run([&](Argument& argument) { result.emplace(std::invoke(f, argument)); });
    return std::move(result).value();
  }
}

}  // namespace api

// Bytes end with their transaction, so a function given to Database::view or update must return
// a copy instead, such as std::string(text_of(bytes)).
template <class T>
concept OutlivesItsTransaction = !api::borrows<T>;

}  // namespace strake
