#include "store/state/journal.hpp"

#include <fmt/format.h>

#include "store/disk/read_ahead.hpp"

namespace strake::storage {
namespace {

constexpr std::string_view journal_prefix = "state/journal-";
constexpr std::size_t frame_bytes = 1 << 20;
constexpr std::uint64_t read_bytes = 8 << 20;

// Ties a frame to its place.
std::uint64_t seed_of(const Root& root, std::uint64_t offset) {
  return (root.identity.salt ^ root.journal << 48) + offset;
}

}  // namespace

std::string journal_name(std::uint64_t number) {
  return fmt::format("{}{:016x}", journal_prefix, number);
}

void retire_other_journals(Disk& disk, const Root& root) {
  const std::string current = present_name(disk, journal_name(root.journal));
  std::vector<std::string> others = state_files(disk);
  std::erase_if(others, [&](const std::string& name) {
    const std::string home = home_name(name);
    return name == current || (home != spare_journal && !home.starts_with(journal_prefix));
  });
  if (others.empty()) return;
  const std::string largest = std::ranges::max(
      others, {}, [&](const std::string& name) { return open_existing(disk, name)->size(); });
  const std::string spare = is_relocated(largest) ? relocated_name(spare_journal) : spare_journal;
  for (const std::string& name : others) {
    if (name == largest) continue;
    disk.remove(name);
    force_folder_of(disk, name);
  }
  if (largest == spare) return;
  if (!disk.rename(largest, spare)) disk.remove(largest);
  force_folder_of(disk, largest);
}

void read_journal(Disk& disk, const Root& root, const std::function<void(JournalEntry)>& load) {
  const std::string name = present_name(disk, journal_name(root.journal));
  if (const std::uint64_t size = open_existing(disk, name)->size(); size < root.journal_bytes) {
    report_damage(disk, name, size, "it ends too soon");
  }
  ReadAhead bytes([&](std::uint64_t at) { return std::pair(open_existing(disk, name), at); },
                  std::min(read_bytes, root.journal_bytes), root.journal_bytes);
  for (std::uint64_t offset = 0; offset < root.journal_bytes;) {
    const std::uint64_t size =
        std::min(round_up(frame_size(bytes.at(offset, frame_header))), root.journal_bytes - offset);
    const auto payload = unseal(bytes.at(offset, size), seed_of(root, offset));
    if (!payload) report_damage(disk, name, offset, "a frame fails its checksum");
    try {
      for (JournalEntry& entry : decode<std::vector<JournalEntry>>(*payload)) {
        load(std::move(entry));
      }
    } catch (const Malformed& error) {
      report_damage(disk, name, offset, error.what());
    }
    offset += size;
  }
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
