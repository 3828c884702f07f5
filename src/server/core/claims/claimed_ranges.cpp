#include "core/claims/claimed_ranges.hpp"

#include <algorithm>
#include <bit>

#include "base/steps.hpp"

namespace strake::core {
namespace {

std::uint32_t level_of(ObjectSet::Range range) { return std::bit_width(range.first ^ range.last); }

}  // namespace

void ClaimedRanges::add(protocol::Key claim, const ObjectSet& objects) {
  steps_taken += objects.ranges().size();
  for (const ObjectSet::Range range : objects.ranges()) {
    for (const Serial end : {range.first, range.last}) ends_.insert({level_of(range), end, claim});
  }
}

void ClaimedRanges::remove(protocol::Key claim, const ObjectSet& objects) {
  steps_taken += objects.ranges().size();
  for (const ObjectSet::Range range : objects.ranges()) {
    for (const Serial end : {range.first, range.last}) ends_.erase({level_of(range), end, claim});
  }
}

std::optional<ClaimedRanges::Found> ClaimedRanges::first_from(Serial from,
                                                              std::uint32_t level) const {
  ++steps_taken;
  const std::uint64_t size = std::uint64_t{1} << level;
  const std::uint64_t block = from & ~(size - 1);
  // In the block's lower half, the range that begins first reaches `from` if any does. In the upper
  // half, so does any that has yet to end.
  const bool is_low = from - block < size / 2;
  const auto end = ends_.lower_bound({level, is_low ? static_cast<Serial>(block) : from, 0});
  if (end == ends_.end() || end->level != level) return std::nullopt;
  const bool covers = is_low ? end->serial <= from : end->serial - block < size;
  return Found{covers ? from : end->serial, end->claim};
}

std::optional<ClaimedRanges::Found> ClaimedRanges::first_from(Serial from) const {
  std::optional<Found> lowest;
  for (auto end = ends_.begin(); end != ends_.end(); end = ends_.lower_bound({end->level + 1})) {
    const auto found = first_from(from, end->level);
    if (found && (!lowest || found->serial < lowest->serial)) lowest = found;
  }
  return lowest;
}

std::optional<ClaimedRanges::Found> ClaimedRanges::overlap(const ObjectSet& objects) const {
  const ObjectSet::Ranges& ranges = objects.ranges();
  for (const auto* range = ranges.begin(); range != ranges.end();) {
    const auto found = first_from(range->first);
    if (!found) break;
    range =
        std::ranges::lower_bound(range, ranges.end(), found->serial, {}, &ObjectSet::Range::last);
    if (range != ranges.end() && range->first <= found->serial) return found;
  }
  return std::nullopt;
}

}  // namespace strake::core
