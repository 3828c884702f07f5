#include "store/recovery/id_draw.hpp"

#include <limits>
#include <random>

namespace strake::storage {
namespace {

// Each history may hand out half as many serials in an extent before the two meet.
constexpr Serial clearance = 2 * least_drawn_origin;
constexpr int most_draws = 1000;

Serial distance(Serial origin, const std::vector<Serial>& others) {
  Serial nearest = clearance;
  for (const Serial other : others) {
    nearest = std::min(nearest, std::max(origin, other) - std::min(origin, other));
  }
  return nearest;
}

}  // namespace

std::vector<ExtentRecord> draw_ids(std::span<const Extent> extents, std::uint64_t seed,
                                   std::span<const std::vector<Extent>> known) {
  std::mt19937_64 random(seed);
  const auto between = [&](Serial least, Serial most) {
    return std::uniform_int_distribution<Serial>(least, most)(random);
  };
  std::vector<Serial>
      taken;  // Their origins, and where the extents that this one lacks had got to.
  for (const std::vector<Extent>& other : known) {
    for (ExtentIndex index = 0; index < other.size(); ++index) {
      const bool is_near = index == origin_extent || index >= extents.size();
      const Serial next = other[index].next_serial;
      if (is_near && next >= least_drawn_origin) taken.push_back(next);
    }
  }
  Serial origin = between(least_drawn_origin, most_drawn_origin) | 1;
  for (int draws = 1; draws < most_draws && distance(origin, taken) < clearance; ++draws) {
    const Serial another = between(least_drawn_origin, most_drawn_origin) | 1;
    if (distance(another, taken) > distance(origin, taken)) origin = another;
  }

  std::vector<ExtentRecord> records;
  for (ExtentIndex index = 0; index < extents.size(); ++index) {
    Extent extent = extents[index];
    if (index == origin_extent) {
      extent.next_serial = origin;
    } else if (index == inherited_count_extent) {
      extent.next_serial = first_shared_serial + extents.size();
    } else if (!is_system(extent.file)) {
      for (const std::vector<Extent>& other : known) {
        if (index >= other.size()) continue;
        extent.next_serial = std::max(extent.next_serial, other[index].next_serial);
      }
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
