#pragma once
#include "store/disk/frame.hpp"

namespace strake::storage {

// Some bytes of a file.
struct Stretch {
  std::uint64_t offset = 0;
  std::uint64_t size = 0;

  [[nodiscard]] std::uint64_t blocks_spanned() const {
    return round_up(offset + size) - round_down(offset);
  }
};

// Memory for some stretches, and the reads that would fill it. What was written together lies side
// by side, and a disk charges for each read far more than for its length. No I/O.
class JoinedReads {
 public:
  static constexpr std::uint64_t longest = 256 << 10;  // Unless one stretch is longer.

  explicit JoinedReads(std::span<const Stretch> stretches);

  // One for each run of blocks that has no gap.
  [[nodiscard]] std::span<const File::Read> joined() const { return joined_; }
  // One for each stretch, in the order given, into the same memory.
  [[nodiscard]] std::span<const File::Read> each() const { return each_; }

 private:
  Blocks memory_;
  std::vector<File::Read> joined_;
  std::vector<File::Read> each_;
};

}  // namespace strake::storage
