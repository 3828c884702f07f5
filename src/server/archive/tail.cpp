#include "archive/tail.hpp"

#include <limits>

#include <strake/text.hpp>

namespace strake {
namespace {

constexpr std::size_t piece_bytes = 256 << 10;

// How many of `size` bytes at `offset` lie before the ring's end.
std::size_t before_wrap(std::uint64_t offset, std::size_t size, std::uint64_t capacity) {
  return std::min(size, capacity - offset % capacity);
}

}  // namespace

ArchiveTail::ArchiveTail(const Directory& folder, std::uint64_t bytes)
    : file_(folder, archive_tail_name, O_WRONLY | O_CREAT),
      capacity_(std::max(bytes, storage::round_up(file_.size()))) {
  const std::string zeros(16 * block_size, '\0');
  for (std::uint64_t at = storage::round_down(file_.size()); at < capacity_; at += zeros.size()) {
    file_.write(std::string_view(zeros).substr(0, capacity_ - at), at);
  }
  file_.force();
  folder.force();
  file_.bypass_cache();
}

void ArchiveTail::write(Bytes bytes, std::uint64_t offset) const {
  const std::size_t first = before_wrap(offset, bytes.size(), capacity_);
  file_.write(text_of(bytes.first(first)), offset % capacity_);
  file_.write(text_of(bytes.subspan(first)), 0);
  file_.force_data();
}

SpareFrames read_tail(const Directory& folder, const ArchiveEnd& end) {
  if (!end.needs_tail()) return {};
  const std::uint64_t until = end.lags ? std::numeric_limits<std::uint64_t>::max() : end.file_size;
  const std::uint64_t from = end.forced->offset;
  SpareFrames frames{from};
  RecordPoint sound = *end.forced;
  try {
    const PrivateFile tail(folder, archive_tail_name, O_RDONLY);
    const std::uint64_t capacity = tail.size();
    const std::uint64_t most = std::min(until - from, capacity);
    if (most == 0) return {};
    // Most of the ring is stale, and a takeover waits for this.
    for (std::size_t had = 0; had < most && frames.ends_within(sound); had = frames.bytes.size()) {
      frames.bytes.resize(std::min<std::uint64_t>(most, had + piece_bytes));
      const auto piece = std::span(frames.bytes).subspan(had);
      const std::size_t first = before_wrap(from + had, piece.size(), capacity);
      tail.read_exactly(piece.first(first), (from + had) % capacity);
      tail.read_exactly(piece.subspan(first), 0);
      while (frames.take(sound)) {
      }
    }
  } catch (const DiskError& error) {
    // A server that stops removes it, once the file has all.
    if (folder.contains(archive_tail_name)) frames.unread = {error.what(), until};
    while (frames.take(sound)) {
    }
  }
  frames.bytes.resize(sound.offset - from);
  return frames;
}

}  // namespace strake
