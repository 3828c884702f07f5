#include "model/sequence.hpp"

#include <bit>

#include <openssl/sha.h>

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

using Hashes = std::array<std::uint32_t, SHA256_DIGEST_LENGTH / sizeof(std::uint32_t)>;
constexpr std::uint64_t counts_per_digest = std::tuple_size_v<Hashes>;

// SHA-256 of the key and the word. Every input has one length, so none can extend another.
Hashes keyed_digest(Key key, std::uint64_t word) {
  const std::array input{key.low, key.high, word};
  Hashes digest{};
  SHA256_CTX context;
  SHA256_Init(&context);
  SHA256_Update(&context, input.data(), sizeof input);
  SHA256_Final(reinterpret_cast<unsigned char*>(digest.data()), &context);
  return digest;
}

Hashes hashes_around(Key key, std::uint64_t count) {
  return keyed_digest(key, count / counts_per_digest);
}

std::uint64_t sequence_of(std::uint64_t count, const Hashes& hashes) {
  check(count <= last_count, "a count fits in its sequence");
  return keyed | (count << hash_bits) | (hashes[count % counts_per_digest] >> (32 - hash_bits));
}

}  // namespace

Key session_key(std::uint64_t secret, std::uint64_t epoch, std::uint64_t session) {
  return std::bit_cast<std::array<Key, 2>>(keyed_digest({secret, epoch}, session))[0];
}

std::uint64_t issue(Key key, std::uint64_t count) {
  return sequence_of(count, hashes_around(key, count));
}

std::uint64_t Issuer::next() {
  ++count_;
  if (count_ == 1 || count_ % counts_per_digest == 0) hashes_ = hashes_around(key_, count_);
  return sequence_of(count_, hashes_);
}

bool was_issued(Key key, std::uint64_t sequence) {
  return sequence == issue(key, count_in(sequence));
}

std::uint64_t ordinal(std::uint64_t session, std::uint64_t sequence) {
  return is_keyed(sequence) ? keyed | count_in(sequence) : earlier_ordinal(session, sequence);
}

}  // namespace strake::sequences
