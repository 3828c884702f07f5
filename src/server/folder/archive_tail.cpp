#include "folder/archive_tail.hpp"

#include <strake/text.hpp>

#include "store/trial.hpp"
namespace strake {
namespace {

constexpr std::uint64_t capacity = ArchiveTail::capacity;

// How many of `size` bytes at `offset` lie before the ring's end.
std::size_t before_wrap(std::uint64_t offset, std::size_t size) {
  return std::min(size, capacity - offset % capacity);
}

}  // namespace

ArchiveTail::ArchiveTail(const Directory& folder)
    : file_(folder, archive_tail_name, O_WRONLY | O_CREAT) {
  const std::string zeros(16 * block_size, '\0');
  for (std::uint64_t at = storage::round_down(file_.size()); at < capacity; at += zeros.size()) {
    file_.write(std::string_view(zeros).substr(0, capacity - at), at);
  }
  file_.force();
  folder.force();
  if (trial::on("direct")) file_.direct();
}

void ArchiveTail::write(Bytes bytes, std::uint64_t offset) const {
  static storage::Blocks memory;
  if (trial::on("direct")) { auto to = memory.get(bytes.size()); copy_bytes(bytes, to.data()); bytes = to; }
  const std::size_t first = before_wrap(offset, bytes.size());
  file_.write(text_of(bytes.first(first)), offset % capacity);
  file_.write(text_of(bytes.subspan(first)), 0);
  file_.force_data();
}

SpareFrames read_tail(const Directory& folder, const ArchiveEnd& end) {
  if (!end.forced) return {};
  const std::uint64_t from = end.forced->offset;
  const std::uint64_t size = std::min(end.file_size - from, capacity);
  if (size == 0) return {};
  std::vector<std::byte> bytes(size);
  try {
    const PrivateFile tail(folder, archive_tail_name, O_RDONLY);
    const std::size_t first = before_wrap(from, size);
    std::ignore = tail.read(std::span(bytes).first(first), from % capacity);
    std::ignore = tail.read(std::span(bytes).subspan(first), 0);
  } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): the file may well have the rest.
  }
  return SpareFrames::in(std::move(bytes), *end.forced);
}

}  // namespace strake
