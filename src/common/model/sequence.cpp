#include "model/sequence.hpp"

#include <bit>
#include <initializer_list>

#include "base/check.hpp"

namespace strake::sequences {
namespace {

std::uint64_t count_in(std::uint64_t sequence) { return (sequence % keyed) >> hash_bits; }

// Logs and checkpoints keep the sequences of earlier releases. Those of 0.4.0 have the top bit set,
// and a count and random bits that were multiplied by a constant. Others are their own ordinals.
std::uint64_t earlier_ordinal(std::uint64_t session, std::uint64_t sequence) {
  constexpr std::uint64_t top_bit = std::uint64_t{1} << 63;
  constexpr std::uint64_t inverse_of_constant = 0x52f7bd8478f5c851;
  constexpr unsigned random_bits = 27;
  if ((sequence & top_bit) == 0) return sequence;
  return top_bit | ((((sequence - session) * inverse_of_constant) & ~top_bit) >> random_bits);
}

}  // namespace

// OpenSSL's takes a context from the heap for each key, and this runs for every attempt.
std::uint64_t keyed_hash(Key key, std::uint64_t word) {
  std::uint64_t v0 = key.low ^ 0x736f6d6570736575;
  std::uint64_t v1 = key.high ^ 0x646f72616e646f6d;
  std::uint64_t v2 = key.low ^ 0x6c7967656e657261;
  std::uint64_t v3 = key.high ^ 0x7465646279746573;
  const auto mix = [&](int rounds) {
    for (; rounds > 0; --rounds) {
      v0 += v1;
      v2 += v3;
      v1 = std::rotl(v1, 13) ^ v0;
      v3 = std::rotl(v3, 16) ^ v2;
      v0 = std::rotl(v0, 32) + v3;
      v2 += v1;
      v1 = std::rotl(v1, 17) ^ v2;
      v3 = std::rotl(v3, 21) ^ v0;
      v2 = std::rotl(v2, 32);
    }
  };
  for (const std::uint64_t block : {word, std::uint64_t{sizeof word} << 56}) {
    v3 ^= block;
    mix(2);
    v0 ^= block;
  }
  v2 ^= 0xff;
  mix(4);
  return v0 ^ v1 ^ v2 ^ v3;
}

Key session_key(std::uint64_t secret, std::uint64_t epoch, std::uint64_t session) {
  const Key of_epoch{secret, epoch};
  const Key of_session{secret, keyed_hash(of_epoch, session)};
  return {keyed_hash(of_session, 0), keyed_hash(of_session, 1)};
}

std::uint64_t issue(Key key, std::uint64_t count) {
  check(count <= last_count, "a count fits in its sequence");
  return keyed | (count << hash_bits) | (keyed_hash(key, count) >> (64 - hash_bits));
}

bool was_issued(Key key, std::uint64_t sequence) {
  return sequence == issue(key, count_in(sequence));
}

std::uint64_t ordinal(std::uint64_t session, std::uint64_t sequence) {
  return is_keyed(sequence) ? keyed | count_in(sequence) : earlier_ordinal(session, sequence);
}

}  // namespace strake::sequences
