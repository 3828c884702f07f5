#pragma once
#include <optional>

#include "store/log/records.hpp"

// A group ends with a parity block: the exclusive or of its other blocks. The last group of the log
// has nothing after it to prove that it was forced, so damage to it would pass for a torn write.
namespace strake::storage {

// `into` ^= `from`, which is no shorter.
void add_parity(std::span<std::byte> into, Bytes from);
// Fills the last block of a group.
void fill_parity(std::span<std::byte> group);

// Of a group's records. It is a sum over the blocks, so that a wrong one can be found in one pass.
[[nodiscard]] std::uint64_t records_checksum(Bytes group, const GroupHeader& header);
// Rebuilds the one block that keeps a group from matching its header, and gives its offset.
[[nodiscard]] std::optional<std::size_t> repair_block(std::span<std::byte> group,
                                                      const GroupHeader& header);

}  // namespace strake::storage
