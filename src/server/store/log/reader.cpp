#include "store/log/reader.hpp"

#include <numeric>

#include "base/probe.hpp"
#include "store/log/parity.hpp"
#include "store/state/root.hpp"

namespace strake::storage {
namespace {

// A force may have to queue behind one read of a log that is in use.
constexpr std::uint64_t live_read_bytes = 256 << 10;
// More than this is a failing disk, where each try may take long.
constexpr std::size_t most_unreadable_blocks = 256;

}  // namespace

LogReader::LogReader(const Segments& segments, const Identity& identity, LogPoint from,
                     std::optional<std::uint64_t> until)
    : segments_(segments),
      identity_(identity),
      in_use_(until.has_value()),
      point_(from),
      last_group_(from.address),
      bytes_(
          [&segments](std::uint64_t address) {
            return std::pair(segments.open(address), address % segments.size());
          },
          until ? std::gcd(segments.size(), live_read_bytes) : segments.size(),
          until.value_or(segments.end())) {}

std::uint64_t LogReader::Header::group_size() const {
  return round_up(group_header + size) + (has_parity ? block_size : 0);
}

std::optional<Group> LogReader::next() {
  if (point_.address == segments_.end() && segments_.last_is_empty()) return std::nullopt;
  const auto header = next_header();
  if (header) {
    const Bytes bytes = group_bytes(*header);
    const std::uint64_t sum =
        header->has_parity ? records_checksum(bytes, *header)
                           : checksum(bytes.subspan(group_header, header->size), point_.chain);
    if (sum == header->checksum) return take(*header, bytes);
    probe<"torn log group">();
  }
  if (!in_use_) {
    const auto implied = scan_rest();
    const auto& best = header ? header : implied;
    if (auto group = best ? repair(*best, !header) : std::nullopt) return group;
    if (best) require_readable(point_.address, point_.address + best->group_size());
  } else {
    require_readable(point_.address, point_.address + (header ? header->group_size() : block_size));
  }
  return std::nullopt;
}

std::optional<LogReader::Header> LogReader::parse_header(Bytes block, std::uint64_t address) const {
  const std::uint64_t salt = identity_.salt;
  for (const std::uint64_t seed : {group_seed(salt), ~salt, salt}) {
    const bool has_parity = seed != salt;
    const auto payload = unseal(block.first(group_header), seed);
    if (!payload) continue;
    std::array<std::byte, group_header - frame_header> fields{};
    copy_bytes(*payload, fields.data());
    auto header = decode<GroupHeader>(fields);
    if (seed != group_seed(salt)) header.durable = header.begin.address;
    // A reused segment still holds groups from lower addresses.
    if (header.begin.address != address) return std::nullopt;
    const Header whole{header, has_parity, load<std::uint64_t>(block.data())};
    // A member may have given up files since it tore or cut this group.
    if (loose_end_ && address + whole.group_size() > segments_.writable_end()) return std::nullopt;
    if (payload->size() == fields.size()) return whole;
    if (address == point_.address && header.begin.chain == point_.chain) {
      segments_.report_unreleased_format(address);
    }
  }
  return std::nullopt;
}

std::optional<LogReader::Header> LogReader::next_header() {
  const auto header = parse_header(read(point_.address, block_size), point_.address);
  if (header && header->begin.chain != point_.chain) {
    if (loose_end_) return std::nullopt;
    segments_.report_damage(point_.address, "the group here does not follow the one before it");
  }
  return header;
}

Bytes LogReader::group_bytes(const Header& header) {
  // A file that is missing here is reported by its name.
  const std::uint64_t room = segments_.end() - point_.address;
  if (header.size > room || header.group_size() > room) {
    std::ignore = segments_.open(segments_.end());
  }
  return read(point_.address, header.group_size());
}

// Looks through all later blocks, and throws if one begins a group: the broken one had then been
// forced. Gives the broken one's header, if some number of those blocks add up to it.
std::optional<LogReader::Header> LogReader::scan_rest() {
  std::optional<Header> implied;
  std::array<std::byte, group_header> sum{};
  for (auto address = point_.address + block_size; address < segments_.end();
       address += block_size) {
    const Bytes block = read(address, block_size);
    if (parse_header(block, address)) {
      if (loose_end_) break;
      require_readable(point_.address, address);
      segments_.report_damage(point_.address, "a forced group is unreadable, and others follow");
    }
    if (implied) continue;
    add_parity(sum, block);
    implied = parse_header(sum, point_.address);
    if (implied && implied->begin.chain != point_.chain) implied.reset();
  }
  return implied;
}

std::optional<Group> LogReader::repair(const Header& header, bool header_lost) {
  if (!header.has_parity) return std::nullopt;
  const Bytes found = group_bytes(header);
  std::vector bytes(found.begin(), found.end());
  const auto offset = repair_block(bytes, header);
  if (!offset || (header_lost && *offset != 0) || !parse_header(bytes, point_.address)) {
    return std::nullopt;
  }
  probe<"log block rebuilt">();
  repairs_[point_.address + *offset] = Buffer::copy(Bytes(bytes).subspan(*offset, block_size));
  return take(header, bytes);
}

Group LogReader::take(const Header& header, Bytes bytes) {
  Group group{point_, {point_.address + bytes.size(), header.end_chain}};
  group.time = header.time;
  group.durable = header.durable;
  group.bytes = Buffer::copy(bytes);
  try {
    const Buffer records = group.bytes.part(group_header, header.size);
    group.records = decode<std::vector<LogRecord>>(Decoder(records, 0));
  } catch (const Malformed& error) {
    segments_.report_damage(point_.address, error.what());
  }
  last_group_ = std::exchange(point_, group.end).address;
  return group;
}

LogPoint LogReader::finish(const Root& root) {
  if (point_.address > segments_.writable_end() ||
      (segments_.begin() == segments_.end() && !segments_.last_is_empty())) {
    std::ignore = segments_.open(segments_.end());
  }
  if (point_.address < root.log_end) {
    require_readable(point_.address, root.log_end);
    segments_.report_damage(point_.address, "the log ends here, and is known to have gone further");
  }
  // No group begins here, by the block itself or else by the lack of its parity in those after it.
  if (unreadable_.contains(point_.address)) {
    require_readable(point_.address + (root.log_has_parity ? block_size : 0), segments_.end());
  }
  return point_;
}

void LogReader::make_durable() const {
  for (auto address = round_down(last_group_, segments_.size()); address < point_.address;
       address += segments_.size()) {
    segments_.open(address)->force();
  }
  Blocks memory;
  for (const auto& [address, block] : repairs_) {
    const auto aligned = memory.get(block_size);
    copy_bytes(block.bytes(), aligned.data());
    segments_.open(address)->write_forced(address % segments_.size(), aligned);
  }
}

Bytes LogReader::read(std::uint64_t address, std::uint64_t size) {
  try {
    return bytes_.at(address, size);
  } catch (const DiskError&) {
    probe<"log read again by the block">();
  }
  const auto bytes = retried_.get(size);
  for (std::uint64_t at = address; at < address + size; at += block_size) {
    const auto block = bytes.subspan(at - address, block_size);
    const auto file = segments_.open(at);
    try {
      file->read(std::array{File::Read{at % segments_.size(), block}});
    } catch (const DiskError&) {
      if (unreadable_.size() == most_unreadable_blocks) throw;
      unreadable_.try_emplace(at, std::current_exception());
      std::ranges::fill(block, std::byte{});
    }
  }
  return bytes;
}

void LogReader::require_readable(std::uint64_t from, std::uint64_t to) const {
  const auto first = unreadable_.lower_bound(from);
  if (first != unreadable_.end() && first->first < to) std::rethrow_exception(first->second);
}

Group parse_group(Buffer bytes, const Identity& identity) {
  if (bytes.size() < 2 * block_size) throw Malformed("a group is too short");
  const auto fields = unseal(bytes.bytes().first(group_header), group_seed(identity.salt));
  if (!fields) throw Malformed("a group's header fails its checksum");
  const auto header = decode<GroupHeader>(*fields);
  if (header.size > bytes.size() ||
      round_up(group_header + header.size) + block_size != bytes.size() ||
      records_checksum(bytes.bytes(), header) != header.checksum) {
    throw Malformed("a group fails its checksum");
  }
  const LogPoint end{header.begin.address + bytes.size(), load<std::uint64_t>(bytes.data())};
  auto records = decode<std::vector<LogRecord>>(Decoder(bytes.part(group_header, header.size), 0));
  return {header.begin, end, std::move(records), header.time, std::move(bytes), header.durable};
}

}  // namespace strake::storage
