#pragma once
#include <cstddef>
#include <cstdint>
#include <initializer_list>
#include <span>
#include <vector>

namespace strake::bench {

// A seeded generator that is the same on every machine, and small and quick enough to give one
// to each transaction.
class Random {
 public:
  Random() = default;
  // Each list of keys starts a stream of its own.
  Random(std::initializer_list<std::uint64_t> keys) {
    for (const std::uint64_t key : keys) state_ = next() ^ key;
  }

  std::uint64_t next() {
    state_ += 0xa0761d6478bd642f;
    const auto product = __uint128_t{state_} * (state_ ^ 0xe7037ed1a0b428db);
    return static_cast<std::uint64_t>(product >> 64) ^ static_cast<std::uint64_t>(product);
  }
  std::uint32_t word() { return static_cast<std::uint32_t>(next()); }
  std::uint32_t below(std::uint64_t bound) {
    return static_cast<std::uint32_t>((next() >> 32) * bound >> 32);
  }
  // Both ends included.
  std::uint32_t between(std::uint32_t low, std::uint32_t high) {
    return low + below(high - low + 1);
  }
  // In [0, 1).
  double unit() { return static_cast<double>(next() >> 11) * 0x1p-53; }
  bool chance(double probability) { return unit() < probability; }
  void fill(std::span<std::byte> bytes);

 private:
  std::uint64_t state_ = 0;
};

// Draws ranks below a count, by Zipf's law.
class Zipf {
 public:
  explicit Zipf(std::uint32_t count, double exponent = 0.99);
  // With the exponent that gives the first rank `share` of the draws, or the nearest from 0 to 2.
  [[nodiscard]] static Zipf with_busiest(std::uint32_t count, double share);
  [[nodiscard]] std::uint32_t draw(Random& random) const;

 private:
  std::vector<double> cumulative_;
};

}  // namespace strake::bench
