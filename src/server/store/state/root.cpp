#include "store/state/root.hpp"

#include <fmt/format.h>

#include "store/log/segments.hpp"
#include "store/pages/page_file.hpp"

namespace strake::storage {
namespace {

constexpr std::uint64_t magic = 0x4244'454b'4152'5453;  // "STRAKEDB"
constexpr std::uint32_t format_version = 2;

struct Stamp {
  std::uint64_t magic = 0;
  std::uint32_t version = 0;
};

struct StampedRoot {
  Stamp stamp;
  Root root;
};

// Format 1's root. Its other files are all valid in format 2.
struct FirstRoot {
  Stamp stamp;
  std::uint64_t history = 0;
  std::uint64_t salt = 0;
  std::uint64_t segment_bytes = 0;
  std::uint64_t slab_bytes = 0;
  std::uint64_t checkpoints = 0;
  std::uint64_t journal = 0;
  std::uint64_t journal_bytes = 0;
  ReplayPoint replay;
  std::uint64_t log_end = 0;
};

// The fields that format 1 lacks keep their defaults.
Root migrate(const FirstRoot& old) {
  return {.identity = {old.history, old.salt, old.segment_bytes, old.slab_bytes},
          .checkpoints = old.checkpoints,
          .journal = old.journal,
          .journal_bytes = old.journal_bytes,
          .replay = old.replay,
          .log_end = old.log_end};
}

std::optional<Root> decode_any_format(const Disk& disk, Bytes payload) {
  const auto stamp = Decoder(payload).get<Stamp>();
  if (stamp.magic != magic) return std::nullopt;
  if (stamp.version == format_version) return decode<StampedRoot>(payload).root;
  if (stamp.version == 1) return migrate(decode<FirstRoot>(payload));
  throw Corrupt(fmt::format("{} has format {}, and this server reads up to {}. Use a newer server",
                            disk.path(root_name), stamp.version, format_version));
}

bool plausible(const Identity& identity) {
  const auto fits = [](std::uint64_t size) {
    return size > 0 && size % (4 * block_size) == 0 && size <= 1U << 30;
  };
  return fits(identity.segment_bytes) && fits(identity.slab_bytes);
}

struct RootCopy {
  Root root;
  Bytes block;
};

// The first is written first, so it is never the older.
RootCopy first_whole(const Disk& disk, Bytes copies) {
  for (const Bytes block : {copies.first(block_size), copies.last(block_size)}) {
    const auto payload = unseal(block, 0);
    try {
      const auto root = payload ? decode_any_format(disk, *payload) : std::nullopt;
      if (root && plausible(root->identity)) return {*root, block};
    } catch (const Malformed&) {
      continue;
    }
  }
  report_damage(disk, root_name, 0, "both of its copies are unreadable");
}

}  // namespace

Root read_root(Disk& disk) {
  if (disk.list(state_folder).empty() && disk.list(Segments::folder).empty() &&
      disk.list(PageFile::folder).empty()) {
    throw NotFound(
        fmt::format("{} holds no database. Check the path, or run strake init", disk.path("")), {});
  }
  Blocks memory;
  return first_whole(disk, memory.read(*open_existing(disk, root_name), 0, root_bytes)).root;
}

bool awaits_migration(Disk& disk) {
  Blocks memory;
  const Bytes copies = memory.read(*open_existing(disk, root_name), 0, root_bytes);
  return Decoder(first_whole(disk, copies).block.subspan(frame_header)).get<Stamp>().version == 1;
}

void write_root(File& file, const Root& root) {
  Blocks memory;
  const Bytes copy = seal(memory, StampedRoot{{magic, format_version}, root}, 0);
  file.write_forced(0, copy);
  file.write_forced(block_size, copy);
}

bool mend_root(Disk& disk, const Root& root) {
  const auto file = open_existing(disk, root_name);
  Blocks wanted;
  const Bytes good = seal(wanted, StampedRoot{{magic, format_version}, root}, 0);
  const auto is_good = [&](std::uint64_t offset) {
    try {
      Blocks found;
      return std::ranges::equal(found.read(*file, offset, block_size), good);
    } catch (const DiskError&) {
      return false;
    }
  };
  bool mended = false;
  for (std::uint64_t offset = 0; offset < root_bytes; offset += block_size) {
    if (is_good(offset)) continue;
    file->write_forced(offset, good);
    mended = true;
  }
  return mended;
}

void confirm_root(Disk& disk, const Root& root) {
  const auto file = open_existing(disk, root_name);
  file->force();
  disk.force_folder(state_folder);  // A copy may have ended just after it made the file.
  Blocks found;
  const Bytes copies = found.read(*file, 0, root_bytes);
  // Neither copy is written while it is the only good one.
  const Bytes good = first_whole(disk, copies).block;
  for (std::uint64_t offset = 0; offset < root_bytes; offset += block_size) {
    if (!std::ranges::equal(copies.subspan(offset, block_size), good)) {
      file->write_forced(offset, good);
    }
  }
  Blocks wanted;
  if (!std::ranges::equal(seal(wanted, StampedRoot{{magic, format_version}, root}, 0), good)) {
    write_root(*file, root);
  }
}

}  // namespace strake::storage
