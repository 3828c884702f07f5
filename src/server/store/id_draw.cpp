#include "store/id_draw.hpp"

#include <limits>
#include <random>

namespace strake::storage {

std::vector<ExtentRecord> draw_ids(std::span<const Extent> extents, std::uint64_t seed) {
  std::mt19937_64 random(seed);
  const auto between = [&](Serial least, Serial most) {
    return std::uniform_int_distribution<Serial>(least, most)(random);
  };
  std::vector<ExtentRecord> records;
  for (ExtentIndex index = 0; index < extents.size(); ++index) {
    Extent extent = extents[index];
    if (index == origin_extent) {
      extent.next_serial = between(least_drawn_origin, most_drawn_origin) | 1;
    } else if (index == inherited_count_extent) {
      extent.next_serial = first_shared_serial + extents.size();
    } else if (!is_system(extent.file)) {
      // Most of the serials are left for this history, and for those that start from it.
      const Serial left = std::numeric_limits<Serial>::max() - extent.next_serial;
      extent.next_serial += between(left / 256, left / 8);
    } else {
      continue;
    }
    records.push_back({index, extent});
  }
  return records;
}

}  // namespace strake::storage
