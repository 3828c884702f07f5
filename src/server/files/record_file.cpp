#include "files/record_file.hpp"

#include <fmt/format.h>
#include <strake/errors.hpp>
#include <strake/text.hpp>

#include "base/check.hpp"

namespace strake {
namespace {

struct FrameHeader {
  std::uint64_t checksum = 0;
  std::uint32_t size = 0;
  std::uint32_t complement = 0;
};

static_assert(sizeof(FrameHeader) == record_header);

struct Stamp {
  std::uint64_t kind = 0;
  std::uint32_t version = record_format;
};

PrivateFile open_to_read(const Directory& folder, const std::string& name) {
  if (!folder.contains(name)) {
    throw Corrupt(fmt::format("{} is missing. Put it back, or use another copy",
                              (folder.path() / name).string()));
  }
  return {folder, name, O_RDONLY};
}

}  // namespace

std::optional<Bytes> SpareFrames::take(RecordPoint& point) const {
  if (point.offset < offset || point.offset + record_header > offset + bytes.size()) {
    return std::nullopt;
  }
  const Bytes frame = Bytes(bytes).subspan(point.offset - offset);
  const auto header = load<FrameHeader>(frame.data());
  if (header.size != ~header.complement || header.size > frame.size() - record_header) {
    return std::nullopt;
  }
  const Bytes payload = frame.subspan(record_header, header.size);
  if (storage::checksum(payload, point.chain) != header.checksum) return std::nullopt;
  point = {point.offset + record_header + header.size, header.checksum};
  return payload;
}

bool SpareFrames::ends_within(RecordPoint point) const {
  const Bytes frame = Bytes(bytes).subspan(point.offset - offset);
  if (frame.size() < record_header) return true;
  const auto header = load<FrameHeader>(frame.data());
  return header.size == ~header.complement && header.size > frame.size() - record_header;
}

bool ends_unwritten(const PrivateFile& file, std::uint64_t offset) {
  // The stamp is forced before anything follows it.
  if (offset == 0 && file.size() > record_header + encoded_size(Stamp{})) return false;
  std::vector<std::byte> bytes(128 * block_size);
  for (std::uint64_t at = offset;;) {
    const auto piece = std::span(bytes).first(file.read(bytes, at));
    if (piece.empty()) return true;
    if (std::ranges::count(piece, std::byte{}) != std::ssize(piece)) return false;
    at += piece.size();
  }
}

// If another program cuts the file, its size then shows it. A write at an offset would leave a
// hole.
constexpr int appending = O_WRONLY | O_APPEND;

RecordWriter::RecordWriter(Directory folder, const std::string& name, FileKind kind)
    : folder_(std::move(folder)), file_(folder_, name, appending | O_CREAT | O_EXCL) {
  add(Stamp{std::bit_cast<std::uint64_t>(kind)});
}

RecordWriter::RecordWriter(Directory folder, const std::string& name, FileKind kind,
                           RecordPoint end)
    : folder_(std::move(folder)), file_(folder_, name, appending), end_(end) {
  file_.truncate(end.offset);
  if (end.offset == 0) add(Stamp{std::bit_cast<std::uint64_t>(kind)});
}

void RecordWriter::add_frame(std::size_t size, const storage::Pieces& payload) {
  const auto narrow = static_cast<std::uint32_t>(size);
  const FrameHeader header{storage::checksum_of_pieces(payload, end_.chain), narrow, ~narrow};
  append(std::as_bytes(std::span(&header, 1)));
  payload([&](Bytes piece) { append(piece); });
  end_.chain = header.checksum;
}

void RecordWriter::append(Bytes bytes) {
  while (!bytes.empty()) {
    if (buffered_ == buffer_.size()) {
      check(!holding_, "no more is held than was announced");
      write();
      file_.write_behind(end_.offset - write_bytes);
    }
    const Bytes some = bytes.first(std::min(bytes.size(), buffer_.size() - buffered_));
    copy_bytes(some, buffer_.data() + buffered_);
    buffered_ += some.size();
    end_.offset += some.size();
    bytes = bytes.subspan(some.size());
  }
}

void RecordWriter::hold(std::size_t most) {
  write();
  buffer_ = memory_.get(most);
  holding_ = true;
}

void RecordWriter::write() {
  file_.write(text_of(held()), end_.offset - buffered_);
  buffered_ = 0;
  buffer_ = memory_.get(write_bytes);
  holding_ = false;
}

void RecordWriter::begin_force(std::launch policy) {
  if (forcing_.valid() || forced_ == end_) return;
  forcing_ = std::async(policy, [this, from = forced_, to = end_] {
    file_.write_out(from.offset, to.offset, write_bytes);
    file_.force();
    return to;
  });
}

void RecordWriter::poll_force() {
  if (!forcing_.valid() || forcing_.wait_for(Duration::zero()) == std::future_status::timeout)
    return;
  await_force();
}

void RecordWriter::await_force() {
  if (forcing_.valid()) forced_ = forcing_.get();
}

void RecordWriter::force() {
  write();
  await_force();  // Of two forces at once, only one would hear of a failure.
  file_.force();
  forced_ = end_;
  if (!std::exchange(named_, true)) folder_.force();
}

void RecordWriter::seal() {
  add_frame(0, [](const auto& /*sink*/) {});
  force();
}

RecordReader::RecordReader(const Directory& folder, const std::string& name, FileKind kind,
                           bool unsealed)
    : file_(open_to_read(folder, name)), size_(file_.size()), unsealed_(unsealed) {
  const auto stamp = next<Stamp>();
  if (!stamp && unsealed) return;
  if (!stamp || stamp->kind != std::bit_cast<std::uint64_t>(kind)) {
    report_damage("it is another kind of file");
  }
  format_ = stamp->version;
  if (std::ranges::count(readable_record_formats, format_) == 0) {
    throw Corrupt(fmt::format("{} has format {}, and this program reads {}. Use a matching program",
                              path().string(), format_, fmt::join(readable_record_formats, ", ")));
  }
}

std::optional<Bytes> RecordReader::next_frame() {
  try {
    const auto payload = next_own_frame();
    return payload || sealed_ ? payload : next_spare_frame();
  } catch (const Damage&) {
    const auto payload = next_spare_frame();
    if (!payload) throw;
    return payload;
  }
}

std::optional<Bytes> RecordReader::next_spare_frame() {
  const auto payload = spare_.take(end_);
  if (!payload && spare_.unread && end_.offset >= spare_.offset &&
      end_.offset < spare_.unread->end) {
    throw DiskError(spare_.unread->error);
  }
  return payload;
}

std::optional<Bytes> RecordReader::next_own_frame() {
  frame_ = end_;
  past_frame_.reset();
  const auto front = bytes_at(frame_.offset, sizeof(FrameHeader));
  if (!front) return std::nullopt;
  const auto header = load<FrameHeader>(front->data());
  if (header.size != ~header.complement) report_damage("a record's length is unreadable");
  const auto payload = bytes_at(frame_.offset + sizeof header, header.size);
  if (!payload) return std::nullopt;
  past_frame_ = {frame_.offset + sizeof header + header.size, header.checksum};
  if (storage::checksum(*payload, end_.chain) != header.checksum) {
    report_damage("a record fails its checksum");
  }
  if (header.size == 0) {
    if (frame_.offset + sizeof header != size_) report_damage("it goes on after its end");
    sealed_ = true;
    return std::nullopt;
  }
  end_ = *past_frame_;
  return payload;
}

bool RecordReader::skip_damage() {
  if (past_frame_) end_ = *past_frame_;
  return past_frame_.has_value();
}

std::optional<Bytes> RecordReader::bytes_at(std::uint64_t offset, std::size_t size) {
  if (offset + size <= size_) {
    if (!reads_ahead_ || offset < buffered_from_ || offset + size > buffered_to_) {
      fill_buffer(offset, size);
    }
    return std::span(buffer_).subspan(offset - buffered_from_, size);
  }
  if (!unsealed_) report_damage("it ends too soon");
  return std::nullopt;
}

void RecordReader::fill_buffer(std::uint64_t offset, std::size_t least) {
  constexpr std::uint64_t ahead = 256 << 10;
  const std::size_t size = reads_ahead_ ? std::max(least, std::min(ahead, size_ - offset)) : least;
  buffer_.resize(std::max(buffer_.size(), size));
  buffered_from_ = buffered_to_ = offset;
  file_.read_exactly(std::span(buffer_).first(size), offset);
  buffered_to_ += size;
}

void RecordReader::report_damage(std::string_view what) const {
  throw Damage(fmt::format("{} is damaged at byte {}: {}. Use another copy", path().string(),
                           frame_.offset, what),
               frame_);
}

}  // namespace strake
