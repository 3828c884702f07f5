#pragma once
#include <gtest/gtest.h>
#include <strake/text.hpp>

#include "base/buffer.hpp"
#include "support/dice.hpp"

// A short, seeded run of a fuzz target, on damaged copies of sound inputs.
namespace strake::test {

inline std::string mutated(Dice& dice, Bytes sound) {
  std::string bytes(text_of(sound));
  for (auto edits = 1 + dice.below(3); edits > 0 && !bytes.empty(); --edits) {
    const std::size_t at = dice.below(bytes.size());
    switch (dice.below(5)) {
      case 0: bytes[at] = static_cast<char>(bytes[at] ^ (1 << dice.below(8))); break;
      case 1: bytes.replace(at, 4, 4, dice.one_in(2) ? '\xff' : '\0'); break;
      case 2: bytes.erase(at, 1 + dice.below(8)); break;
      case 3: bytes.insert(at, dice.text(1 + dice.below(8))); break;
      default: bytes.resize(at);
    }
  }
  return bytes;
}

// The target itself aborts on a broken promise. Here, both of its answers must come up.
template <class Make>
void run_fuzzer(bool (*target)(Bytes), Make make, int rounds = 2000) {
  Dice dice(6);
  std::array<int, 2> answers{};
  for (int round = 0; round < rounds; ++round) {
    const Buffer sound = make(dice);
    ASSERT_TRUE(target(sound.bytes()));
    for (int i = 0; i < 8; ++i)
      ++answers.at(target(bytes_of(mutated(dice, sound.bytes()))) ? 1 : 0);
  }
  EXPECT_GT(answers[0], 100);
  EXPECT_GT(answers[1], 100);
}

}  // namespace strake::test
