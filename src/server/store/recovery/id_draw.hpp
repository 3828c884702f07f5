#pragma once
#include <span>
#include <vector>

#include "store/log/log_excerpt.hpp"

namespace strake::storage {

// A history that starts from old data cannot know which ids the discarded one went on to hand out,
// nor which another start from the same data did. These records move its own to random places.
// They keep clear of the `known` extents of other histories.
[[nodiscard]] std::vector<ExtentRecord> draw_ids(std::span<const Extent> extents,
                                                 std::uint64_t seed,
                                                 std::span<const std::vector<Extent>> known = {});

}  // namespace strake::storage
