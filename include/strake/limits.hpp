#pragma once
#include <cstddef>
#include <cstdint>

// Anything larger is refused with LimitExceeded, and the transaction carries on.
namespace strake {

// The largest object. One that is larger than `max_bytes` is written through an Upload.
inline constexpr std::uint64_t max_object = std::uint64_t{4} << 30;

// The most that one call to a Transaction writes.
inline constexpr std::size_t max_bytes = std::size_t{96} << 20;

// The longest name or key.
inline constexpr std::size_t max_key = 1024;

}  // namespace strake
