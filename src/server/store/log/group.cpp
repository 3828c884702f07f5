#include "store/log/group.hpp"

#include <array>

namespace strake::storage {
namespace {

constexpr std::size_t parity_offset = header_frame;
constexpr std::size_t second_header_offset = parity_offset + sector_bytes;
constexpr std::size_t first_format_header_frame = header_frame - sizeof GroupHeader::durable;
static_assert(second_header_offset >= sector_bytes && records_offset <= 2 * sector_bytes);

using Sector = std::array<std::uint64_t, sector_bytes / sizeof(std::uint64_t)>;

// Of the sectors that begin before `end`.
Sector xor_of_sectors(Bytes group, std::size_t end) {
  Sector sum{};
  for (std::size_t sector = 0; sector < end; sector += sector_bytes) {
    const std::byte* words = group.data() + sector;
    for (std::size_t i = 0; i < sum.size(); ++i) sum[i] ^= load<std::uint64_t>(words + (8 * i));
  }
  return sum;
}

void xor_into(std::byte* sector, const Sector& bits) {
  for (std::size_t i = 0; i < bits.size(); ++i) {
    store(sector + (8 * i), load<std::uint64_t>(sector + (8 * i)) ^ bits[i]);
  }
}

// The records' checksum is the sum of one for each block, so that trying a repair hashes one block.
std::uint64_t block_checksum(const GroupHeader& header, Bytes group, std::size_t block) {
  const std::size_t begin = std::max(block, records_offset);
  const std::size_t end = std::min(block + block_size, records_offset + header.size);
  return checksum(group.subspan(begin, end - begin), header.begin.chain + block);
}

std::uint64_t records_checksum(const GroupHeader& header, Bytes group) {
  std::uint64_t sum = 0;
  for (std::size_t block = 0; block < group.size(); block += block_size) {
    sum += block_checksum(header, group, block);
  }
  return sum;
}

// The parity tells how a sector has changed, and the checksum which one it is.
bool mend_records(const GroupHeader& header, std::span<std::byte> group) {
  const std::uint64_t found = records_checksum(header, group);
  if (found == header.checksum) return true;
  const std::size_t end = records_offset + header.size;
  const Sector change = xor_of_sectors(group, end);
  for (std::size_t sector = 0; sector < end; sector += sector_bytes) {
    const std::uint64_t others = found - block_checksum(header, group, round_down(sector));
    xor_into(&group[sector], change);
    if (others + block_checksum(header, group, round_down(sector)) == header.checksum) return true;
    xor_into(&group[sector], change);
  }
  return false;
}

}  // namespace

LogPoint seal_group(std::span<std::byte> group, GroupHeader header, std::uint64_t salt) {
  const std::size_t end = records_offset + header.size;
  std::ranges::fill(group.subspan(end), std::byte{});
  header.checksum = records_checksum(header, group);
  encode_into(&group[frame_header], header);
  seal(group.first(second_header_offset), sizeof header, salt);
  copy_bytes(group.first(header_frame), &group[second_header_offset]);

  // The parity straddles two sectors, and each of its bytes serves the column in which it lies.
  const Sector sum = xor_of_sectors(group, end);
  const Bytes columns = std::as_bytes(std::span(sum));
  copy_bytes(columns.first(parity_offset),
             copy_bytes(columns.subspan(parity_offset), &group[parity_offset]));
  return {header.begin.address + group.size(), load<std::uint64_t>(group.data())};
}

std::optional<FoundHeader> find_header(Bytes block, HeaderCopy copy, const Identity& identity) {
  const Bytes frame =
      block.subspan(copy == HeaderCopy::first ? 0 : second_header_offset, header_frame);
  if (!unseal(frame, identity.salt)) return std::nullopt;
  const bool first_format = frame_size(frame) == first_format_header_frame;
  if (!first_format && frame_size(frame) != header_frame) return std::nullopt;

  FoundHeader found{decode<GroupHeader>(frame.subspan(frame_header)),
                    load<std::uint64_t>(frame.data()),
                    first_format ? first_format_header_frame : records_offset};
  if (first_format) found.fields.durable = found.fields.begin.address;
  if (found.fields.history != identity.history) return std::nullopt;
  return found;
}

bool records_are_whole(const FoundHeader& header, Bytes group) {
  const GroupHeader& fields = header.fields;
  if (header.records_offset == records_offset) {
    return records_checksum(fields, group) == fields.checksum;
  }
  const Bytes records = group.subspan(header.records_offset, fields.size);
  return checksum(records, fields.begin.chain) == fields.checksum;
}

bool mend_group(const FoundHeader& header, std::span<std::byte> group, std::uint64_t salt) {
  if (header.records_offset != records_offset || !mend_records(header.fields, group)) return false;
  seal_group(group, header.fields, salt);
  return true;
}

Group decode_group(const FoundHeader& header, Buffer bytes) {
  const Buffer records = bytes.part(header.records_offset, header.fields.size);
  return {.begin = header.fields.begin,
          .end = header.end(),
          .durable = header.fields.durable,
          .time = header.fields.time,
          .records = decode<std::vector<LogRecord>>(Decoder(records, 0)),
          .bytes = std::move(bytes),
          .records_offset = header.records_offset};
}

}  // namespace strake::storage
