#include "store/pages/serial_bits.hpp"

#include <algorithm>

namespace strake::storage {

SerialBits SerialBits::of(const PageRedo& redo) {
  const auto& ranges = redo.objects.ranges();
  if (redo.clears || ranges.back().last - ranges.front().first >= 64) return {};
  SerialBits serials{.first = ranges.front().first};
  for (const auto [first, last] : ranges) {
    serials.bits |= ~std::uint64_t{0} >> (63 - (last - first)) << (first - serials.first);
  }
  return serials;
}

ObjectSet SerialCollector::finish() {
  std::ranges::sort(words_, {}, &Word::index);
  ObjectSet serials;
  for (auto word = words_.begin(); word != words_.end();) {
    const Serial index = word->index;
    std::uint64_t bits = 0;
    for (; word != words_.end() && word->index == index; ++word) bits |= word->bits;
    while (bits != 0) {
      const auto start = static_cast<Serial>(std::countr_zero(bits));
      const auto length = static_cast<Serial>(std::countr_one(bits >> start));
      serials.add({index * 64 + start, index * 64 + start + (length - 1)});
      bits &= bits + (std::uint64_t{1} << start);  // The carry clears that run.
    }
  }
  return serials;
}

}  // namespace strake::storage
