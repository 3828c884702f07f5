#include "folder/record_file.hpp"

#include <fcntl.h>

#include <fmt/core.h>
#include <strake/errors.hpp>
#include <strake/text.hpp>

#include "store/frame.hpp"

namespace strake {
namespace {

namespace fs = std::filesystem;

constexpr std::uint32_t record_format = 2;
// Small enough that a log on the same disk never queues behind much.
constexpr std::size_t write_bytes = 512 << 10;

struct FrameHeader {
  std::uint64_t checksum = 0;
  std::uint32_t size = 0;
  std::uint32_t complement = 0;
};

struct Stamp {
  std::uint64_t kind = 0;
  std::uint32_t version = record_format;
};

fs::path existing(fs::path path) {
  if (!fs::exists(path)) {
    throw Corrupt(fmt::format("{} is missing. Put it back, or use another copy", path.string()));
  }
  return path;
}

}  // namespace

RecordWriter::RecordWriter(const fs::path& path, FileKind kind, RecordPoint end)
    : path_(path), file_(path, O_WRONLY | O_CREAT), end_(end) {
  file_.truncate(end.offset);
  if (end.offset == 0) add(Stamp{std::bit_cast<std::uint64_t>(kind)});
}

std::byte* RecordWriter::begin_frame(std::size_t size) {
  buffer_.resize(std::max(buffer_.size(), buffered_ + sizeof(FrameHeader) + size));
  return buffer_.data() + buffered_ + sizeof(FrameHeader);
}

void RecordWriter::end_frame(std::size_t size) {
  const auto frame = std::span(buffer_).subspan(buffered_, sizeof(FrameHeader) + size);
  const auto narrow = static_cast<std::uint32_t>(size);
  end_ = {end_.offset + frame.size(), storage::checksum(frame.last(size), end_.chain)};
  store(frame.data(), FrameHeader{end_.chain, narrow, ~narrow});
  buffered_ += frame.size();
  if (buffered_ >= write_bytes) write();
}

void RecordWriter::write() {
  const std::uint64_t offset = end_.offset - buffered_;
  file_.write(text_of(std::span(buffer_).first(buffered_)), offset);
  file_.write_behind(offset);
  buffered_ = 0;
}

void RecordWriter::force() {
  write();
  file_.force();
  if (!std::exchange(named_, true)) force_folder(path_.parent_path());
}

void RecordWriter::seal() {
  std::ignore = begin_frame(0);
  end_frame(0);
  force();
}

RecordReader::RecordReader(fs::path path, FileKind kind, bool unsealed)
    : path_(std::move(path)),
      file_(existing(path_), O_RDONLY),
      size_(file_.size()),
      unsealed_(unsealed) {
  const auto stamp = next<Stamp>();
  if (!stamp && unsealed) return;
  if (!stamp || stamp->kind != std::bit_cast<std::uint64_t>(kind)) {
    report_damage("it is another kind of file");
  }
  version_ = stamp->version;
  if (version_ > record_format) {
    throw UnknownFormat(
        fmt::format("{} has format {}, and this program reads up to {}. Use a later one",
                    path_.string(), stamp->version, record_format));
  }
}

std::optional<Bytes> RecordReader::next_frame() {
  frame_ = end_.offset;
  const auto front = bytes_at(frame_, sizeof(FrameHeader));
  if (!front) return std::nullopt;
  const auto header = load<FrameHeader>(front->data());
  if (header.size != ~header.complement) report_damage("a record's length is unreadable");
  const auto payload = bytes_at(frame_ + sizeof header, header.size);
  if (!payload) return std::nullopt;
  if (storage::checksum(*payload, end_.chain) != header.checksum) {
    report_damage("a record fails its checksum");
  }
  if (header.size == 0) {
    if (frame_ + sizeof header != size_) report_damage("it goes on after its end");
    return std::nullopt;
  }
  end_ = {frame_ + sizeof header + header.size, header.checksum};
  return payload;
}

std::optional<Bytes> RecordReader::bytes_at(std::uint64_t offset, std::size_t size) {
  if (offset + size <= size_) {
    buffer_.resize(std::max(buffer_.size(), size));
    const auto into = std::span(buffer_).first(size);
    if (file_.read(into, offset) == size) return into;
  }
  if (!unsealed_) report_damage("it ends too soon");
  return std::nullopt;
}

void RecordReader::report_damage(std::string_view what) const {
  throw Corrupt(
      fmt::format("{} is damaged at byte {}: {}. Use another copy", path_.string(), frame_, what));
}

}  // namespace strake
