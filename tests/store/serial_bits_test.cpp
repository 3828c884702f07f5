#include "store/pages/serial_bits.hpp"

#include <random>

#include <gtest/gtest.h>

namespace strake::storage {
namespace {

TEST(SerialCollector, GivesTheUnionOfWhatSomeRedoChanges) {
  constexpr Serial last_serial = std::numeric_limits<Serial>::max();
  std::mt19937 random(1);
  std::size_t as_bits = 0;
  for (int round = 0; round < 2000; ++round) {
    SerialCollector collector;
    ObjectSet expected;
    for (auto changes = random() % 5; changes > 0; --changes) {
      const Serial first = round % 2 == 0 ? random() % 200 : last_serial - random() % 200;
      const Serial last = first + std::min<Serial>(random() % 70, last_serial - first);
      PageRedo redo{.objects = ObjectSet(first)};
      for (Serial serial = last; serial != first; --serial) {
        if (round % 3 == 0 || random() % 2 == 0) redo.objects.add(serial);
      }
      expected.add(redo.objects);
      if (const SerialBits bits = SerialBits::of(redo); bits.empty()) {
        ASSERT_GE(redo.objects.ranges().back().last - first, 64U);
        for_each_id(0, redo.objects, [&](ObjectId id) { collector.add(serial_of(id)); });
      } else {
        ASSERT_EQ(bits.count(), count_of(redo.objects));
        collector.add(bits);
        ++as_bits;
      }
    }
    ASSERT_EQ(collector.finish(), expected);
  }
  EXPECT_GT(as_bits, 1000U);
}

TEST(SerialBits, SayNothingOfRedoThatClearsItsPage) {
  EXPECT_TRUE(SerialBits::of({.objects = ObjectSet(0), .clears = true}).empty());
}

}  // namespace
}  // namespace strake::storage
