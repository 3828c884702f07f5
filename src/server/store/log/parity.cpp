#include "store/log/parity.hpp"

#include <array>

#include "store/disk/frame.hpp"

namespace strake::storage {
namespace {

// What the block at `offset` of its group adds to the checksum.
std::uint64_t share_of(Bytes block, std::size_t offset, const GroupHeader& header) {
  const Bytes used = block.first(std::min(block_size, group_header + header.size - offset));
  return checksum(used.subspan(offset == 0 ? group_header : 0), header.begin.chain + offset);
}

}  // namespace

void add_parity(std::span<std::byte> into, Bytes from) {
  // The compiler makes vectors of this loop, but not of one over two ranges.
  const std::size_t size = std::min(into.size(), from.size());
  for (std::size_t at = 0; at < size; ++at) into[at] ^= from[at];
}

void fill_parity(std::span<std::byte> group) {
  const auto parity = group.last(block_size);
  copy_bytes(group.first(block_size), parity.data());
  for (std::size_t offset = block_size; offset < group.size() - block_size; offset += block_size) {
    add_parity(parity, group.subspan(offset));
  }
}

std::uint64_t records_checksum(Bytes group, const GroupHeader& header) {
  std::uint64_t sum = 0;
  for (std::size_t offset = 0; offset < group_header + header.size; offset += block_size) {
    sum += share_of(group.subspan(offset), offset, header);
  }
  return sum;
}

std::optional<std::size_t> repair_block(std::span<std::byte> group, const GroupHeader& header) {
  std::array<std::byte, block_size> error{};
  for (std::size_t offset = 0; offset < group.size(); offset += block_size) {
    add_parity(error, group.subspan(offset));
  }
  const std::uint64_t sum = records_checksum(group, header);
  for (std::size_t offset = 0; offset < group.size() - block_size; offset += block_size) {
    const auto block = group.subspan(offset, block_size);
    const std::uint64_t others = sum - share_of(block, offset, header);
    add_parity(block, error);
    if (others + share_of(block, offset, header) == header.checksum) return offset;
    add_parity(block, error);
  }
  return std::nullopt;
}

}  // namespace strake::storage
