#include "store/trail/packed_entry.hpp"

namespace strake::trail {
namespace {

constexpr std::size_t most_packing_bytes_kept = 1 << 20;

struct EntryHeader {
  static constexpr bool compact = true;
  Mark mark;
  WallTime time;
  std::uint32_t note_size = 0;
};

}  // namespace

PackedEntry PackedEntry::parse(Bytes bytes) {
  Decoder decoder(bytes);
  const auto header = decoder.get<EntryHeader>();
  const Bytes note = decoder.take(header.note_size);
  return {header.mark, header.time, note, bytes.subspan(note.data() + note.size() - bytes.data())};
}

void EntryPacker::begin(Mark mark, WallTime time, Bytes note) {
  if (bytes_.size() > most_packing_bytes_kept) bytes_ = std::vector<std::byte>();
  const EntryHeader header{mark, time, static_cast<std::uint32_t>(note.size())};
  size_ = entry_size_bytes;
  size_ += *encode_within(room(2 * sizeof header), header);
  copy_bytes(note, room(note.size()).data());
  size_ += note.size();
  previous_ = {};
}

Bytes EntryPacker::finish() {
  store(bytes_.data(), static_cast<std::uint32_t>(size_ - entry_size_bytes));
  return std::span(bytes_).first(size_);
}

}  // namespace strake::trail
