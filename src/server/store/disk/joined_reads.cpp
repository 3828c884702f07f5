#include "store/disk/joined_reads.hpp"

#include <algorithm>
#include <numeric>

namespace strake::storage {

JoinedReads::JoinedReads(std::span<const Stretch> stretches) : each_(stretches.size()) {
  std::vector<std::size_t> order(stretches.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](std::size_t i) { return stretches[i].offset; });
  std::uint64_t most = 0;
  for (const Stretch stretch : stretches) most += stretch.blocks_spanned();

  auto rest = memory_.get(most);  // From where the last joined read begins.
  for (const std::size_t i : order) {
    const std::uint64_t begin = round_down(stretches[i].offset);
    const std::uint64_t end = round_up(stretches[i].offset + stretches[i].size);
    if (joined_.empty()) {
      joined_.push_back({begin, {}});
    } else if (const File::Read last = joined_.back();
               begin > last.offset + last.into.size() || end - last.offset > longest) {
      rest = rest.subspan(last.into.size());
      joined_.push_back({begin, {}});
    }
    File::Read& read = joined_.back();
    read.into = rest.first(std::max(read.into.size(), end - read.offset));
    each_[i] = {begin, rest.subspan(begin - read.offset, end - begin)};
  }
}

}  // namespace strake::storage
