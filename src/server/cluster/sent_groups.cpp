#include "cluster/sent_groups.hpp"

#include "store/disk/frame.hpp"
#include "store/log/parity.hpp"

namespace strake::cluster {

// Some of the last block always stays, so the size tells how many blocks there were.
std::vector<Buffer> SentGroups::encoded() const {
  constexpr std::size_t word = sizeof(std::uint64_t);
  std::vector<Buffer> trimmed;
  trimmed.reserve(size());
  for (const Buffer& group : *this) {
    std::size_t end = group.size() - block_size;
    const std::size_t least = end - block_size + word;
    while (end > least && load<std::uint64_t>(group.data() + end - word) == 0) end -= word;
    trimmed.push_back(group.part(0, end));
  }
  return trimmed;
}

SentGroups SentGroups::parse(const std::vector<Buffer>& trimmed) {
  SentGroups groups;
  for (const Buffer& sent : trimmed) {
    if (sent.size() < storage::group_header) throw Malformed("a group is too short");
    const std::size_t size = storage::round_up(sent.size()) + block_size;
    groups.push_back(Buffer::build(size, [&](std::byte* group) {
      std::fill(copy_bytes(sent.bytes(), group), group + size - block_size, std::byte{});
      storage::fill_parity({group, size});
    }));
  }
  return groups;
}

}  // namespace strake::cluster
