#include "store/log/reader.hpp"

#include <numeric>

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
  const auto header = header_at(point_.address);
  if (!header) return std::nullopt;
  if (header->begin.chain != point_.chain) {
    segments_.report_damage(point_.address, "the group here does not follow the one before it");
  }
  // A file that is missing here is reported by its name.
  const std::uint64_t room = segments_.end() - point_.address - group_header;
  if (header->size > room) std::ignore = segments_.open(segments_.end());

  const Bytes bytes = bytes_.at(point_.address, round_up(group_header + header->size));
  const Bytes body = bytes.subspan(group_header, header->size);
  if (checksum(body, point_.chain) != header->checksum) {
    probe<"torn log group">();
    return std::nullopt;
  }

  Group group{point_, {point_.address + bytes.size(), load<std::uint64_t>(bytes.data())}};
  group.time = header->time;
  group.bytes = Buffer::copy(bytes);
  try {
    const Buffer records = group.bytes.part(group_header, body.size());
    group.records = decode<std::vector<LogRecord>>(Decoder(records, 0));
  } catch (const Malformed& error) {
    segments_.report_damage(point_.address, error.what());
  }
  last_group_ = std::exchange(point_, group.end).address;
  return group;
}

LogPoint LogReader::finish(std::uint64_t known_end) {
  if (point_.address > segments_.writable_end() || segments_.begin() == segments_.end()) {
    std::ignore = segments_.open(segments_.end());
  }
  if (point_.address < known_end) {
    segments_.report_damage(point_.address, "the log ends here, before its checkpoint does");
  }
  for (auto address = point_.address + block_size; address < segments_.end();
       address += block_size) {
    if (header_at(address)) {
      segments_.report_damage(point_.address, "a forced group is unreadable, and others follow");
    }
  }
  for (auto address = round_down(last_group_, segments_.size()); address < point_.address;
       address += segments_.size()) {
    segments_.open(address)->force();
  }
  return point_;
}

std::optional<GroupHeader> LogReader::header_at(std::uint64_t address) {
  const auto payload = unseal(bytes_.at(address, block_size).first(group_header), identity_.salt);
  if (!payload || payload->size() != group_header - frame_header) return std::nullopt;
  const auto header = decode<GroupHeader>(*payload);
  // A reused segment still holds groups from lower addresses.
  if (header.history != identity_.history || header.begin.address != address) return std::nullopt;
  return header;
}

}  // namespace strake::storage
