#pragma once
#include "store/disk/frame.hpp"
#include "store/pages/location.hpp"

namespace strake::storage {

[[nodiscard]] inline std::uint64_t blocks_spanned(Location location) {
  return round_up(location.end()) - round_down(location.offset());
}

// Memory for some images, and the reads that would fill it. Images that were written together lie
// side by side, and a disk charges for each read far more than for its length. No I/O.
class JoinedReads {
 public:
  static constexpr std::uint64_t longest = 256 << 10;  // Unless one image is longer.

  explicit JoinedReads(std::span<const Location> locations);

  // One for each stretch of blocks that has no gap.
  [[nodiscard]] std::span<const File::Read> joined() const { return joined_; }
  // One for each image, in the order given, into the same memory.
  [[nodiscard]] std::span<const File::Read> each() const { return each_; }

 private:
  Blocks memory_;
  std::vector<File::Read> joined_;
  std::vector<File::Read> each_;
};

}  // namespace strake::storage
