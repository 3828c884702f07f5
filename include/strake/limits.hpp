#pragma once
#include <cstddef>

// Anything larger is refused with LimitExceeded, and the transaction carries on.
namespace strake {

// The most that one call writes, or reads into memory.
inline constexpr std::size_t max_bytes = std::size_t{96} << 20;

// The longest name or key.
inline constexpr std::size_t max_key = 1024;

}  // namespace strake
