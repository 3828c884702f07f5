#pragma once
#include <bit>

#include "base/containers.hpp"
#include "model/redo.hpp"

namespace strake::storage {

// A set of serials that lie within 64 of each other, as most of one page's do.
struct SerialBits {
  std::uint64_t bits = 0;  // Bit `i` stands for `first + i`.
  Serial first = 0;

  // The objects that the redo changes. It is empty if they lie too far apart, or the redo clears.
  [[nodiscard]] static SerialBits of(const PageRedo& redo);
  [[nodiscard]] bool empty() const { return bits == 0; }
  [[nodiscard]] std::size_t count() const { return std::popcount(bits); }
};

// Makes a set of serials that come in any order, and perhaps more than once.
class SerialCollector {
 public:
  void add(Serial serial) { add_word(serial / 64, std::uint64_t{1} << serial % 64); }
  void add(SerialBits serials) {
    const unsigned shift = serials.first % 64;
    add_word(serials.first / 64, serials.bits << shift);
    if (shift > 0) add_word(serials.first / 64 + 1, serials.bits >> (64 - shift));
  }
  [[nodiscard]] ObjectSet finish();

 private:
  struct Word {
    Serial index;
    std::uint64_t bits;
  };

  void add_word(Serial index, std::uint64_t bits) {
    if (!words_.empty() && words_.back().index == index) {
      words_.back().bits |= bits;
    } else if (bits != 0) {
      words_.push_back({index, bits});
    }
  }

  SmallVector<Word, 128> words_;
};

}  // namespace strake::storage
