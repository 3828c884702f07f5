#include "store/trail/volume.hpp"

#include <charconv>

#include <fmt/format.h>

#include "store/trail/index.hpp"

namespace strake::trail {
namespace {

constexpr std::size_t trail_blocks_per_write = 256;

}  // namespace

std::vector<std::uint64_t> numbers_in(std::string_view file, std::string_view prefix) {
  std::vector<std::uint64_t> numbers;
  if (!file.starts_with(prefix)) return numbers;
  const char* const end = file.data() + file.size();
  for (const char* next = file.data() + prefix.size(); next < end; ++next) {
    next = std::from_chars(next, end, numbers.emplace_back(), 16).ptr;
    if (next == end) break;
  }
  return numbers;
}

std::string VolumeName::text() const {
  const auto seconds = std::chrono::ceil<std::chrono::seconds>(begun.time_since_epoch()).count();
  return fmt::format("{}{:08x}-{:x}-{:x}-{:x}-{:x}-{:x}-{:x}", trail_prefix, number,
                     fmt::underlying(kind), history, after.commit, after.step,
                     static_cast<std::uint32_t>(seconds), id);
}

std::optional<VolumeName> VolumeName::parse(const std::string& file) {
  const std::vector<std::uint64_t> fields = numbers_in(file, trail_prefix);
  if (fields.size() != 7 || fields[0] == 0 || fields[1] > fmt::underlying(Kind::closes_history)) {
    return std::nullopt;
  }
  const WallTime begun(std::chrono::seconds(static_cast<std::uint32_t>(fields[5])));
  const VolumeName name{
      fields[0], static_cast<Kind>(fields[1]), fields[2], {fields[3], fields[4]}, begun, fields[6]};
  return name.text() == file ? std::optional(name) : std::nullopt;
}

Stretch Volume::indexed() const { return indexes.empty() ? 0 : indexes.back()->name().end; }

Mark Shelf::limit(std::size_t place) const {
  if (place + 1 == volumes.size()) return newest;
  if (!ends_history(place)) return volumes[place + 1].name.after;
  const VolumeName& name = volumes[place].name;
  return name.kind == VolumeName::Kind::closes_history ? name.after : last_mark;
}

void write_blocks(File& file, const VolumeName& name, BlockNumber first,
                  std::span<const Block> blocks) {
  storage::Blocks memory;
  while (!blocks.empty()) {
    const std::size_t count = std::min(blocks.size(), trail_blocks_per_write);
    const auto bytes = memory.get(count * block_size);
    for (std::size_t i = 0; i < count; ++i) {
      const auto frame = bytes.subspan(i * block_size, block_size);
      const auto size = encode_within(frame.subspan(storage::frame_header), blocks[i]);
      storage::seal(frame, size.value(), name.id + first + i);
    }
    file.write(std::uint64_t{first} * block_size, bytes);
    first += static_cast<BlockNumber>(count);
    blocks = blocks.subspan(count);
  }
  file.force();
}

VolumeReader::VolumeReader(Disk& disk, const Volume& volume, Mark limit)
    : volume_(volume),
      limit_(limit),
      file_(volume.saved > 0 ? disk.open(volume.name.text()) : nullptr) {}

void VolumeReader::read(BlockNumber first, BlockNumber count) {
  loaded_.clear();
  const auto bytes = memory_.get(count * block_size);
  const auto read_blocks = [&](BlockNumber skipped, BlockNumber blocks) {
    file_->read(std::array{File::Read{std::uint64_t{first + skipped} * block_size,
                                      bytes.subspan(skipped * block_size, blocks * block_size)}});
  };
  try {
    read_blocks(0, count);
  } catch (const DiskError&) {
    BlockNumber failures = 0;
    for (BlockNumber i = 0; i < count; ++i) try {
        read_blocks(i, 1);
      } catch (const DiskError&) {
        if (++failures == count) throw;
        std::ranges::fill(bytes.subspan(i * block_size, block_size), std::byte{});
      }
  }
  loaded_from_ = first;
  for (BlockNumber i = 0; i < count; ++i) {
    const auto payload =
        storage::unseal(bytes.subspan(i * block_size, block_size), volume_.name.id + first + i);
    loaded_.push_back(payload ? std::optional(decode<Block>(Decoder::borrowing(*payload)))
                              : std::nullopt);
  }
}

const Block* VolumeReader::load(BlockNumber number, BlockNumber ahead) {
  if (number >= volume_.saved) {
    return number < volume_.blocks() ? &volume_.unsaved[number - volume_.saved] : nullptr;
  }
  if (!file_) return nullptr;
  if (number < loaded_from_ || number - loaded_from_ >= loaded_.size()) {
    try {
      read(number, std::min(ahead, volume_.saved - number));
    } catch (const DiskError&) {  // Its neighbours tell a bad sector from a failing disk.
      const auto first = static_cast<BlockNumber>(storage::excess(number, stretch_blocks / 2));
      read(first, std::min(stretch_blocks, volume_.saved - first));
    }
  }
  const std::optional<Block>& block = loaded_[number - loaded_from_];
  return block ? &*block : nullptr;
}

BlockNumber VolumeReader::find(Mark mark) {
  BlockNumber low = 0;
  BlockNumber high = volume_.blocks();
  // Most readers are near the end.
  for (BlockNumber tried = volume_.unsaved.empty() ? high / 2 : volume_.saved; high - low > 1;
       tried = low + (high - low) / 2) {
    const Block* block = load(tried, 1);
    (block != nullptr && block->after <= mark ? low : high) = tried;
  }
  return low;
}

void VolumeReader::seek(BlockNumber first, BlockNumber end) {
  first_ = first;
  end_ = end;
  current_ = nullptr;
  // A gap is told from the last sound block on.
  const Block* block = load(at_ = first, stretch_blocks + 1);
  while (block == nullptr && at_ > 0) block = load(--at_, 1);
  preceding_ = passed_ = block != nullptr ? block->after : volume_.name.after;
  entry_block_ = at_;
}

std::optional<Bytes> VolumeReader::take(std::size_t size) {
  const auto take_some = [&](std::size_t most) {
    const Bytes rest = current_->bytes.bytes().subspan(offset_);
    const Bytes some = rest.first(std::min(most, rest.size()));
    offset_ += some.size();
    return some;
  };
  Bytes some = take_some(size);
  if (some.size() == size) return some;
  joined_.assign(some.begin(), some.end());
  while (joined_.size() < size) {
    current_ = load(++at_, stretch_blocks);
    offset_ = 0;
    if (current_ == nullptr) return std::nullopt;
    some = take_some(size - joined_.size());
    joined_.insert(joined_.end(), some.begin(), some.end());
  }
  return joined_;
}

Gap VolumeReader::skip_to(Mark mark) {
  const Gap gap{passed_, std::min(mark, limit_)};
  passed_ = gap.to;
  return gap;
}

VolumeReader::Next VolumeReader::next() {
  while (passed_ < limit_) {
    if (current_ == nullptr) {
      if (at_ >= volume_.blocks()) return skip_to(limit_);
      current_ = load(at_, stretch_blocks);
      if (current_ == nullptr) {
        ++at_;
        continue;
      }
      offset_ = current_->first_entry;
      if (current_->after > passed_) return skip_to(current_->after);
    }
    if (at_ >= end_) break;
    if (offset_ >= current_->bytes.size()) {
      current_ = nullptr;
      ++at_;
      continue;
    }
    const BlockNumber begins_in = at_;
    const auto size = take(entry_size_bytes);
    const auto bytes = size ? take(strake::load<std::uint32_t>(size->data())) : std::nullopt;
    if (!bytes) continue;
    const PackedEntry entry = PackedEntry::parse(*bytes);
    passed_ = std::min(entry.mark, limit_);
    entry_block_ = begins_in;
    if (begins_in < first_) {
      preceding_ = passed_;
    } else if (entry.mark <= limit_) {
      return entry;
    }
  }
  return End{};
}

}  // namespace strake::trail
