#include "store/state/packed_ranges.hpp"

#include <limits>

namespace strake::storage {
namespace {

constexpr std::size_t ranges_per_block = 96;
constexpr std::uint8_t more = 0x80;

// Each end of a range is its distance from the one before, seven bits to a byte.
std::vector<std::uint8_t> pack(std::span<const SequenceRange> ranges) {
  std::vector<std::uint8_t> bytes;
  std::uint64_t before = 0;
  for (const auto [first, last] : ranges) {
    for (const std::uint64_t end : {first, last}) {
      std::uint64_t rest = end - std::exchange(before, end);
      for (; rest >= more; rest >>= 7) bytes.push_back(static_cast<std::uint8_t>(rest | more));
      bytes.push_back(static_cast<std::uint8_t>(rest));
    }
  }
  return {bytes.begin(), bytes.end()};  // With no spare capacity.
}

void unpack(std::span<const std::uint8_t> bytes, PackedRanges::Ranges& ranges) {
  auto byte = bytes.begin();
  std::uint64_t end = 0;
  const auto next = [&] {
    for (unsigned shift = 0;; shift += 7) {
      end += static_cast<std::uint64_t>(*byte % more) << shift;
      if (*byte++ < more) return end;
    }
  };
  while (byte != bytes.end()) {
    const std::uint64_t first = next();
    ranges.push_back({first, next()});
  }
}

}  // namespace

void PackedRanges::append(SessionKey session, std::span<const SequenceRange> ranges) {
  const auto after = blocks_.upper_bound({session, std::numeric_limits<std::uint64_t>::max()});
  if (after != blocks_.begin() && std::prev(after)->first.first == session) {
    Ranges joined;
    unpack(std::prev(after)->second, joined);
    if (joined.size() + ranges.size() <= ranges_per_block) {
      joined.insert(joined.end(), ranges.begin(), ranges.end());
      blocks_.erase(std::prev(after));
      return put(session, joined);
    }
  }
  while (!ranges.empty()) {
    const auto some = ranges.first(std::min(ranges.size(), ranges_per_block));
    put(session, some);
    ranges = ranges.subspan(some.size());
  }
}

PackedRanges::Ranges PackedRanges::block_for(SessionKey session, std::uint64_t sequence) const {
  Ranges ranges;
  const auto block = blocks_.lower_bound({session, sequence});
  if (block != blocks_.end() && block->first.first == session) unpack(block->second, ranges);
  return ranges;
}

void PackedRanges::replace(SessionKey session, std::span<const SequenceRange> ranges) {
  const std::size_t split = ranges.size() > ranges_per_block ? ranges.size() / 2 : 0;
  if (split > 0) put(session, ranges.first(split));
  put(session, ranges.subspan(split));
}

PackedRanges::Ranges PackedRanges::all(SessionKey session) const {
  Ranges ranges;
  for (auto block = blocks_.lower_bound({session, 0});
       block != blocks_.end() && block->first.first == session; ++block) {
    unpack(block->second, ranges);
  }
  return ranges;
}

void PackedRanges::put(SessionKey session, std::span<const SequenceRange> ranges) {
  blocks_[{session, ranges.back().last}] = pack(ranges);
}

}  // namespace strake::storage
