#include "archive/tail.hpp"

#include <limits>

#include <strake/text.hpp>

namespace strake {
namespace {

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
  std::vector<std::byte> bytes;
  std::optional<SpareFrames::Unread> unread;
  try {
    const PrivateFile tail(folder, archive_tail_name, O_RDONLY);
    const std::uint64_t capacity = tail.size();
    bytes.resize(std::min(until - from, capacity));
    if (bytes.empty()) return {};
    const std::size_t first = before_wrap(from, bytes.size(), capacity);
    tail.read_exactly(std::span(bytes).first(first), from % capacity);
    tail.read_exactly(std::span(bytes).subspan(first), 0);
  } catch (const DiskError& error) {
    // A server that stops removes it, once the file has all.
    if (folder.contains(archive_tail_name)) unread = {error.what(), until};
  }
  SpareFrames frames = SpareFrames::in(std::move(bytes), *end.forced);
  frames.unread = std::move(unread);
  return frames;
}

}  // namespace strake
