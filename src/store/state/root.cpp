#include "store/state/root.hpp"

#include <fmt/format.h>

#include "store/log/segments.hpp"
#include "store/pages/page_file.hpp"

namespace strake::storage {
namespace {

constexpr std::uint64_t magic = 0x4244'454b'4152'5453;  // "STRAKEDB"
constexpr std::uint32_t format_version = 1;

struct Stamp {
  std::uint64_t magic = 0;
  std::uint32_t version = 0;
};

struct StampedRoot {
  Stamp stamp;
  Root root;
};

std::optional<Root> decode_copy(const Disk& disk, Bytes block) {
  const auto payload = unseal(block, 0);
  if (!payload) return std::nullopt;
  try {
    const auto stamp = Decoder(*payload).get<Stamp>();
    if (stamp.magic != magic) return std::nullopt;
    if (stamp.version == format_version) return decode<StampedRoot>(*payload).root;
    throw Corrupt(fmt::format("{} has format {}, and this server reads {}. Use a matching server",
                              disk.path(root_name), stamp.version, format_version));
  } catch (const Malformed&) {
    return std::nullopt;
  }
}

bool plausible(const Identity& identity) {
  const auto fits = [](std::uint64_t size) {
    return size > 0 && size % (4 * block_size) == 0 && size <= 1U << 30;
  };
  return fits(identity.segment_bytes) && fits(identity.slab_bytes);
}

}  // namespace

Root read_root(Disk& disk) {
  if (disk.list(state_folder).empty() && disk.list(Segments::folder).empty() &&
      disk.list(PageFile::folder).empty()) {
    throw NotFound(
        fmt::format("{} holds no database. Check the path, or run strake init", disk.path("")), {});
  }
  Blocks memory;
  const Bytes copies = memory.read(*open_existing(disk, root_name), 0, root_bytes);
  // The first is written first, so it is never the older.
  for (const Bytes copy : {copies.first(block_size), copies.last(block_size)}) {
    if (const auto root = decode_copy(disk, copy); root && plausible(root->identity)) return *root;
  }
  report_damage(disk, root_name, 0, "both of its copies are unreadable");
}

void write_root(File& file, const Root& root) {
  Blocks memory;
  const Bytes copy = seal(memory, StampedRoot{{magic, format_version}, root}, 0);
  file.write_forced(0, copy);
  file.write_forced(block_size, copy);
}

void repair_root(File& file, const Root& root) {
  file.force();
  Blocks wanted;
  Blocks found;
  const Bytes copy = seal(wanted, StampedRoot{{magic, format_version}, root}, 0);
  for (std::uint64_t offset = 0; offset < root_bytes; offset += block_size) {
    if (!std::ranges::equal(found.read(file, offset, block_size), copy)) {
      file.write_forced(offset, copy);
    }
  }
}

}  // namespace strake::storage
