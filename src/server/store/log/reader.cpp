#include "store/log/reader.hpp"

#include <numeric>

#include <fmt/format.h>

#include "base/probe.hpp"

namespace strake::storage {
namespace {

// A force may have to queue behind one read of a log that is in use.
constexpr std::uint64_t live_read_bytes = 256 << 10;

}  // namespace

LogReader::LogReader(const Segments& segments, const Identity& identity, LogPoint from,
                     std::optional<std::uint64_t> until)
    : segments_(segments),
      identity_(identity),
      point_(from),
      last_group_(from.address),
      bytes_(
          [&segments](std::uint64_t address) {
            return std::pair(segments.open(address), address % segments.size());
          },
          until ? std::gcd(segments.size(), live_read_bytes) : segments.size(),
          until.value_or(segments.end())) {}

std::optional<Group> LogReader::next() {
  auto group = read_group(HeaderCopy::first);
  if (!group) group = read_group(HeaderCopy::second);
  if (group) last_group_ = std::exchange(point_, group->end).address;
  return group;
}

std::optional<Group> LogReader::read_group(HeaderCopy copy) {
  const auto header = header_at(point_.address, copy);
  if (!header) return std::nullopt;
  if (header->fields.begin != point_) {
    segments_.report_damage(point_.address, "the group here does not follow the one before it");
  }
  // A file that is missing here is reported by its name.
  const std::uint64_t room = segments_.end() - point_.address - header->records_offset;
  if (header->fields.size > room) std::ignore = segments_.open(segments_.end());

  const Bytes found = bytes_.at(point_.address, header->group_size());
  const bool whole = copy == HeaderCopy::first && records_are_whole(*header, found);
  bool mended = false;
  Buffer bytes = Buffer::build(found.size(), [&](std::byte* to) {
    copy_bytes(found, to);
    mended = !whole && mend_group(*header, {to, found.size()}, identity_.salt);
  });
  if (!whole && !mended) {
    probe<"torn log group">();
    return std::nullopt;
  }
  if (mended) probe<"log group mended">();

  try {
    Group group = decode_group(*header, std::move(bytes));
    group.mended = mended;
    return group;
  } catch (const Malformed& error) {
    segments_.report_damage(point_.address, error.what());
  }
}

void LogReader::finish(std::uint64_t known_end, std::uint64_t loose_end) {
  if (point_.address > segments_.writable_end() || segments_.begin() == segments_.end()) {
    std::ignore = segments_.open(segments_.end());
  }
  for (auto address = std::max(point_.address + block_size, loose_end); address < segments_.end();
       address += block_size) {
    if (header_at(address, HeaderCopy::first)) {
      segments_.report_damage(point_.address, "a forced group is unreadable, and others follow");
    }
  }
  if (point_.address < known_end) {
    segments_.report_damage(
        point_.address,
        fmt::format("the log ends here, and once had {} bytes more", known_end - point_.address));
  }
  const std::uint64_t unsure = loose_end > known_end ? known_end : last_group_;
  for (auto address = round_down(unsure, segments_.size()); address < point_.address;
       address += segments_.size()) {
    segments_.open(address)->force();
  }
}

std::optional<FoundHeader> LogReader::header_at(std::uint64_t address, HeaderCopy copy) {
  const auto header = find_header(bytes_.at(address, block_size), copy, identity_);
  // A reused segment still holds groups from lower addresses.
  return header && header->fields.begin.address == address ? header : std::nullopt;
}

}  // namespace strake::storage
