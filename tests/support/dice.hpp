#pragma once
#include <cstring>
#include <random>
#include <string>

namespace strake::test {

// Seeded choices, the same with every standard library.
class Dice {
 public:
  explicit Dice(std::uint64_t seed) : engine_(seed) {}

  std::size_t below(std::size_t limit) { return engine_() % limit; }
  bool one_in(std::size_t count) { return below(count) == 0; }
  template <class Range>
  const auto& pick(const Range& range) {
    return *std::next(std::begin(range), static_cast<std::ptrdiff_t>(below(std::size(range))));
  }

  // Any bytes at all.
  std::string text(std::size_t size) {
    std::string bytes(size, '\0');
    for (std::size_t at = 0; at < size; at += sizeof(std::uint64_t)) {
      const std::uint64_t word = engine_();
      std::memcpy(&bytes[at], &word, std::min(sizeof word, size - at));
    }
    return bytes;
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace strake::test
