#pragma once
#include "store/frame.hpp"
#include "store/identity.hpp"
#include "store/log/records.hpp"

// The bytes of a group. No I/O.
//
//   the header, a sector's worth of parity, the header again, the records, zeros to a whole block
//
// The parity makes the exclusive-or of the group's sectors zero, and the header's copies lie in
// different sectors. So any one sector can be rebuilt. Format 1 has one header and no parity.
namespace strake::storage {

inline constexpr std::size_t sector_bytes = 512;

// In a frame of its own, whose checksum is the chain value at the group's end.
struct GroupHeader {
  std::uint64_t history = 0;
  std::uint64_t epoch = 0;
  LogPoint begin;                              // Where the group lies.
  std::uint64_t size = 0;                      // Of the records.
  std::uint64_t checksum = 0;                  // Of the records, seeded with `begin.chain`.
  std::chrono::system_clock::time_point time;  // For restoring to a time of day.
  std::uint64_t durable = 0;                   // See Group. Format 1 lacks it.
};

inline constexpr std::size_t header_frame = frame_header + sizeof(GroupHeader);
inline constexpr std::size_t records_offset = header_frame + sector_bytes + header_frame;

[[nodiscard]] constexpr std::uint64_t group_size(std::uint64_t records_size) {
  return round_up(records_offset + records_size);
}

// Completes a group whose records are in place, and gives its end.
LogPoint seal_group(std::span<std::byte> group, GroupHeader header, std::uint64_t salt);

// One whole copy of a header.
struct FoundHeader {
  GroupHeader fields;
  std::uint64_t chain = 0;
  std::size_t records_offset = 0;

  [[nodiscard]] std::uint64_t group_size() const { return round_up(records_offset + fields.size); }
  [[nodiscard]] LogPoint end() const { return {fields.begin.address + group_size(), chain}; }
};

enum class HeaderCopy : std::uint8_t { first, second };

// From the first block of what may be a group of this database.
[[nodiscard]] std::optional<FoundHeader> find_header(Bytes block, HeaderCopy copy,
                                                     const Identity& identity);
[[nodiscard]] bool records_are_whole(const FoundHeader& header, Bytes group);
// Makes the bytes what they were when written, if no more than one sector has changed since.
[[nodiscard]] bool mend_group(const FoundHeader& header, std::span<std::byte> group,
                              std::uint64_t salt);
// The records share `bytes`, which must be whole. Throws Malformed.
[[nodiscard]] Group decode_group(const FoundHeader& header, Buffer bytes);

}  // namespace strake::storage
