#pragma once
#include <cstdint>

// The last field of a TransactionId. Below a set top bit, it has a count and random bits, mixed.
//
// Asking about an id aborts it, so the random bits keep one from giving away the next. Verdicts are
// kept for good, as ranges, so they go by the count: the *ordinal*. A sequence whose top bit is
// clear is its own ordinal.
namespace strake::sequences {

inline constexpr std::uint64_t drawn = std::uint64_t{1} << 63;
inline constexpr unsigned random_bits = 27;
inline constexpr std::uint64_t last_count = ~drawn >> random_bits;
// With this factor, one wrong hexadecimal digit of the session or the sequence moves the count by
// over 2^31. So a mistyped id does not share the verdict of a real one.
inline constexpr std::uint64_t unmixer = 0x52f7bd8478f5c851;
inline constexpr std::uint64_t mixer = 0x41bfa965496880b1;
static_assert(mixer * unmixer == 1);

[[nodiscard]] constexpr std::uint64_t draw(std::uint64_t session, std::uint64_t count,
                                           std::uint64_t random) {
  return drawn | (((count << random_bits) | (random % (1U << random_bits))) * mixer + session);
}

[[nodiscard]] constexpr std::uint64_t ordinal(std::uint64_t session, std::uint64_t sequence) {
  return (sequence & drawn) != 0
             ? drawn | ((((sequence - session) * unmixer) & ~drawn) >> random_bits)
             : sequence;
}

}  // namespace strake::sequences
