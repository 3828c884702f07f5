#include "store/state/journal.hpp"

#include <fmt/format.h>

#include "store/read_ahead.hpp"

namespace strake::storage {
namespace {

constexpr std::string_view journal_prefix = "state/journal-";
constexpr std::size_t frame_bytes = 1 << 20;
constexpr std::uint64_t read_bytes = 8 << 20;

// Ties a frame to its place.
std::uint64_t seed_of(const Root& root, std::uint64_t offset) {
  return (root.identity.salt ^ root.journal << 48) + offset;
}

// Of the frame at `offset`, which `bytes(offset, size)` reads. A frame takes whole blocks.
template <class Read>
Bytes payload_at(const Disk& disk, const Root& root, std::uint64_t offset, Read bytes) {
  const std::uint64_t size =
      std::min(round_up(frame_size(bytes(offset, frame_header))), root.journal_bytes - offset);
  const auto payload = unseal(bytes(offset, size), seed_of(root, offset));
  if (!payload)
    report_damage(disk, journal_name(root.journal), offset, "a frame fails its checksum");
  return *payload;
}

}  // namespace

std::string journal_name(std::uint64_t number) {
  return fmt::format("{}{:016x}", journal_prefix, number);
}

void remove_other_journals(Disk& disk, const Root& root) {
  for (const std::string& name : disk.list(state_folder)) {
    if (name.starts_with(journal_prefix) && name != journal_name(root.journal)) disk.remove(name);
  }
}

void read_journal(Disk& disk, const Root& root, const std::function<void(JournalEntry)>& load) {
  const std::string name = journal_name(root.journal);
  if (const std::uint64_t size = open_existing(disk, name)->size(); size < root.journal_bytes) {
    report_damage(disk, name, size, "it ends too soon");
  }
  ReadAhead bytes([&](std::uint64_t at) { return std::pair(open_existing(disk, name), at); },
                  std::min(read_bytes, root.journal_bytes), root.journal_bytes);
  for (std::uint64_t offset = 0; offset < root.journal_bytes;) {
    const Bytes payload = payload_at(disk, root, offset, std::bind_front(&ReadAhead::at, &bytes));
    try {
      Decoder entries(payload);
      for (auto left = entries.get<std::uint32_t>(); left > 0; --left) {
        load(entries.get<JournalEntry>());
      }
      if (!entries.done()) throw Malformed("it has bytes left over");
    } catch (const Malformed& error) {
      report_damage(disk, name, offset, error.what());
    }
    offset += round_up(frame_header + payload.size());
  }
}

std::uint64_t verify_journal_frame(Disk& disk, const Root& root, std::uint64_t offset) {
  const auto file = open_existing(disk, journal_name(root.journal));
  Blocks memory;
  const Bytes payload = payload_at(disk, root, offset, [&](std::uint64_t at, std::size_t size) {
    return memory.read(*file, at, size);
  });
  return offset + round_up(frame_header + payload.size());
}

void JournalWriter::add(JournalEntry entry) {
  size_ += encoded_size(entry);
  entries_.push_back(std::move(entry));
  if (size_ >= frame_bytes) write_frame();
}

void JournalWriter::write_frame() {
  const std::uint64_t offset = root_.journal_bytes;
  const Bytes frame = seal(memory_, std::exchange(entries_, {}), seed_of(root_, offset));
  size_ = 0;
  out_of_room_ = out_of_room_ || !file_.reserve(offset + frame.size());
  if (out_of_room_) return;
  file_.write(offset, frame);
  root_.journal_bytes += frame.size();
}

std::optional<std::uint64_t> JournalWriter::finish() {
  if (!entries_.empty()) write_frame();
  if (out_of_room_) return std::nullopt;
  file_.force();
  return root_.journal_bytes;
}

}  // namespace strake::storage
