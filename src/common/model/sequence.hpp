#pragma once
#include <cstdint>

// The last field of a TransactionId. From the top, it has a set bit, random bits, and a count.
//
// Asking about an id aborts it, so the random bits keep one from giving away the next. Verdicts are
// kept for good, as ranges, so they go by the rest: the *ordinal*. A sequence whose top bit is
// clear is its own ordinal.
namespace strake::sequences {

inline constexpr std::uint64_t drawn = std::uint64_t{1} << 63;
inline constexpr std::uint64_t last_count = (std::uint64_t{1} << 36) - 1;
inline constexpr std::uint64_t random_bits = ~(drawn | last_count);

[[nodiscard]] constexpr std::uint64_t draw(std::uint64_t count, std::uint64_t random) {
  return drawn | (random & random_bits) | count;
}

[[nodiscard]] constexpr std::uint64_t ordinal(std::uint64_t sequence) {
  return (sequence & drawn) != 0 ? sequence & ~random_bits : sequence;
}

}  // namespace strake::sequences
