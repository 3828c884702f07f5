#include "store/state/root.hpp"

#include <fmt/format.h>

#include "store/log/segments.hpp"
#include "store/pages/page_file.hpp"

namespace strake::storage {
namespace {

constexpr std::uint64_t magic = 0x4244'454b'4152'5453;  // "STRAKEDB"
constexpr std::uint32_t format_version = 7;             // Format 2 was never released.

struct Stamp {
  std::uint64_t magic = 0;
  std::uint32_t version = 0;
};

struct StampedRoot {
  Stamp stamp;
  Root root;
};

// Each format only adds to those before, so every other file of an older database is read as it is.
struct Format1Root {
  Stamp stamp;
  Identity identity;
  std::uint64_t checkpoints = 0;
  std::uint64_t journal = 0;
  std::uint64_t journal_bytes = 0;
  ReplayPoint replay;
  std::uint64_t log_end = 0;
};

struct Format3Root {
  Format1Root first;
  bool log_has_parity = false;
  bool parts_marked = false;
  bool must_draw_ids = false;
  std::uint64_t followed = 0;
};

StampedRoot upgrade(const Format3Root& old) {
  const Format1Root& first = old.first;
  return {first.stamp,
          {first.identity, first.checkpoints, first.journal, first.journal_bytes, first.replay,
           first.log_end, old.log_has_parity, old.parts_marked, old.must_draw_ids, old.followed}};
}

std::optional<StampedRoot> decode_copy(const Disk& disk, Bytes block) {
  const auto payload = unseal(block, 0);
  if (!payload) return std::nullopt;
  try {
    const auto stamp = Decoder(*payload).get<Stamp>();
    if (stamp.magic != magic) return std::nullopt;
    if (stamp.version >= 4 && stamp.version <= format_version) {
      std::vector padded(payload->begin(), payload->end());  // It may lack its last fields.
      padded.resize(padded.size() + encoded_size(ScrubPoint{}) + encoded_size(HistoryChanges{}));
      return Decoder(Bytes(padded)).get<StampedRoot>();
    }
    if (stamp.version == 3) return upgrade(decode<Format3Root>(*payload));
    if (stamp.version == 1) return upgrade({decode<Format1Root>(*payload)});
    throw Corrupt(
        fmt::format("{} has format {}, and this server reads 1 and 3 to {}. Use a matching server",
                    disk.path(root_name), stamp.version, format_version));
  } catch (const Malformed&) {
    return std::nullopt;
  }
}

// Empty if it cannot be read.
Bytes read_copy(File& file, std::uint64_t offset, Blocks& memory, std::exception_ptr& error) {
  try {
    return memory.read(file, offset, block_size);
  } catch (const DiskError&) {
    error = std::current_exception();
    return {};
  }
}

bool plausible(const Identity& identity) {
  const auto fits = [](std::uint64_t size) {
    return size > 0 && size % (4 * block_size) == 0 && size <= 1U << 30;
  };
  return fits(identity.segment_bytes) && fits(identity.slab_bytes);
}

StampedRoot read_stamped_root(Disk& disk) {
  if (disk.list(state_folder).empty() && disk.list(Segments::folder).empty() &&
      disk.list(PageFile::folder).empty()) {
    throw NotFound(
        fmt::format("{} holds no database. Check the path, or run strake init", disk.path("")), {});
  }
  const auto file = open_existing(disk, root_name);
  Blocks memory;
  std::exception_ptr error;
  // The first is written first, so it is never the older.
  for (const std::uint64_t offset : {std::size_t{0}, block_size}) {
    const auto copy = decode_copy(disk, read_copy(*file, offset, memory, error));
    if (copy && plausible(copy->root.identity)) return *copy;
  }
  if (error) std::rethrow_exception(error);
  report_damage(disk, root_name, 0, "both of its copies are unreadable");
}

}  // namespace

Root read_root(Disk& disk) { return read_stamped_root(disk).root; }

std::uint32_t format_of(Disk& disk) { return read_stamped_root(disk).stamp.version; }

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
  std::exception_ptr ignored;
  const Bytes copy = seal(wanted, StampedRoot{{magic, format_version}, root}, 0);
  // A torn write must leave a whole copy, so one that is not whole is written first.
  std::array<std::uint64_t, 2> offsets{0, block_size};
  if (unseal(read_copy(file, 0, found, ignored), 0)) std::ranges::reverse(offsets);
  for (const std::uint64_t offset : offsets) {
    if (!std::ranges::equal(read_copy(file, offset, found, ignored), copy)) {
      file.write_forced(offset, copy);
    }
  }
}

}  // namespace strake::storage
