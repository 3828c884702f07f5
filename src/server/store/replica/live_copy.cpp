#include "store/replica/live_copy.hpp"

namespace strake::storage {
namespace {

constexpr int most_failed_reads = 16;  // Then the whole disk may be failing.

// A block that cannot be read comes as zeros. It may well be unused, and otherwise shows as damage.
Buffer read_or_zero(File& file, std::uint64_t offset, std::uint64_t size,
                    const std::function<bool()>& disk_works) {
  const auto memory = std::make_shared<Blocks>();
  const auto bytes = memory->get(size);
  int failures = 0;
  const auto read = [&](std::uint64_t at, std::uint64_t count) {
    try {
      file.read(std::array{File::Read{offset + at, bytes.subspan(at, count)}});
      return true;
    } catch (const DiskError&) {
      if (++failures > most_failed_reads && !disk_works()) throw;
      std::ranges::fill(bytes.subspan(at, count), std::byte{});
      return false;
    }
  };
  if (!read(0, size)) {
    for (std::uint64_t at = 0; at < size; at += block_size) read(at, block_size);
  }
  return {memory, bytes};
}

}  // namespace

StorePiece LiveCopy::next() {
  for (;;) {
    if (spoilt()) {
      pause_for_log_ |= phase_ == Phase::log;
      phase_ = Phase::rounds;
      stretches_.clear();
    }
    if (!stretches_.empty()) {
      // Log that was being reused as it was read must not reach the copy.
      if (auto piece = read_piece(); piece && (phase_ != Phase::log || !spoilt())) return *piece;
    } else if (phase_ == Phase::rounds) {
      plan_round();
    } else if (phase_ == Phase::last_round) {
      plan_log();
    } else {
      pause_.reset();
      return {.file = root_name, .bytes = encode(root_)};
    }
  }
}

bool LiveCopy::spoilt() const {
  if (phase_ == Phase::log) {
    return parts_.maintenance.holds().log_begin() > root_.replay.resume.address;
  }
  return phase_ == Phase::last_round && parts_.checkpoints.root().checkpoints != root_.checkpoints;
}

void LiveCopy::plan_round() {
  const std::size_t slabs = plan_slabs();
  plan_trail();
  const auto before = std::exchange(slabs_in_round_, slabs);
  if (slabs == 0 || (before && slabs > *before / 4 * 3)) plan_last_round();
}

std::size_t LiveCopy::plan_slabs() {
  const Slabs& slabs = parts_.contents.file.slabs();
  const std::uint64_t size = slabs.slab_bytes();
  const auto in_use = slabs.last_writes();
  const std::uint64_t file_size = in_use.empty() ? 0 : (in_use.rbegin()->first + 1) * size;
  stretches_ = {{PageFile::name, file_size}};
  for (const auto& [slab, last_write] : in_use) {
    const auto copied = copied_.find(slab);
    if (copied != copied_.end() && copied->second == last_write) continue;
    stretches_.push_back({PageFile::name, file_size, slab * size, (slab + 1) * size, last_write});
  }
  return stretches_.size() - 1;
}

// A volume only grows. The receiver makes its own indexes.
void LiveCopy::plan_trail() {
  for (const trail::Volume& volume : parts_.contents.trail.shelf().volumes) {
    if (volume.name.number == 0) continue;
    const std::string name = volume.name.text();
    const std::uint64_t size = std::uint64_t{volume.saved} * block_size;
    const auto copied = trail_copied_.find(name);
    if (copied == trail_copied_.end() || copied->second < size)
      stretches_.push_back({name, size, copied != trail_copied_.end() ? copied->second : 0, size});
  }
}

void LiveCopy::plan_last_round() {
  phase_ = Phase::last_round;
  pause_ = parts_.maintenance.holds().pause_checkpoints();
  root_ = parts_.checkpoints.root();
  plan_slabs();  // After the root is read, so that it covers every image that this names.
  plan_trail();

  Disk& disk = parts_.disk;
  const std::uint64_t journal = root_.journal_bytes;
  stretches_.push_back({present_name(disk, journal_name(root_.journal)), journal, 0, journal});
  for (const std::string& name : state_files(disk)) {
    const std::string home = home_name(name);
    if (!home.starts_with(receipts_prefix) || present_name(disk, home) != name) continue;
    if (const auto file = disk.open(name)) {
      const std::uint64_t size = round_up(file->size());
      stretches_.push_back({name, size, 0, size});
    }
  }
}

void LiveCopy::plan_log() {
  phase_ = Phase::log;
  if (!pause_for_log_) pause_.reset();
  root_.log_end = parts_.writer.durable();
  // As in a new store, the log can be written past its first segment, and has one more after that.
  const std::uint64_t size = parts_.segments.size();
  const std::uint64_t first = round_down(root_.replay.resume.address, size);
  for (std::uint64_t begin = first; begin <= root_.log_end + 2 * size; begin += size) {
    stretches_.push_back(
        {parts_.segments.name(begin), size, 0, std::min(excess(root_.log_end, begin), size)});
  }
}

// Nothing if the file has gone. Either no checkpoint named it, or there has been a next one.
std::optional<StorePiece> LiveCopy::read_piece() {
  Stretch& stretch = stretches_.front();
  StorePiece piece{home_name(stretch.file), stretch.file_size, stretch.from};
  const std::uint64_t size = std::min(stretch.to - stretch.from, piece_bytes_);
  if (size > 0) {
    const auto file = parts_.disk.open(stretch.file);
    if (!file) {
      if (stretch.file == PageFile::name)
        throw Corrupt(parts_.disk.path(stretch.file) + " is missing");
      stretches_.pop_front();
      return std::nullopt;
    }
    piece.bytes = read_or_zero(*file, stretch.from, size, [&] {
      return stretch.file.starts_with(PageFile::folder) && parts_.contents.file.disk_works();
    });
  }
  stretch.from += size;
  if (stretch.file.starts_with(trail::trail_prefix)) trail_copied_[stretch.file] = stretch.from;
  if (stretch.from == stretch.to) {
    if (stretch.last_write) {
      copied_[static_cast<Slabs::Index>(piece.offset / parts_.identity.slab_bytes)] =
          *stretch.last_write;
    }
    stretches_.pop_front();
  }
  return piece;
}

}  // namespace strake::storage
