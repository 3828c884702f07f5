#include "files/slot_file.hpp"

#include <fmt/core.h>
#include <strake/text.hpp>

namespace strake {
namespace {

constexpr std::uint64_t slot_seed = 3;  // The format, so that no other is misread.
constexpr std::uint64_t twins_at = 2 * block_size;

}  // namespace

SlotFile::SlotFile(const Directory& folder, const std::string& name, const Buffer& initial)
    : file_(open(folder, name, initial)) {
  lock(file_);
  file_.force();
  const auto slot = newest_slot(file_);
  if (!slot) report_damage(file_.path());
  forced_ = slot->sequence;
}

PrivateFile SlotFile::open(const Directory& folder, const std::string& name,
                           const Buffer& initial) {
  if (!folder.contains(name) || !newest_slot(PrivateFile(folder, name, O_RDONLY))) {
    replace(folder, name, initial);
  }
  return {folder, name, O_RDWR};
}

void SlotFile::replace_if_unreadable(const Directory& folder, const std::string& name,
                                     const Buffer& initial) {
  if (!folder.contains(name)) return;
  const PrivateFile file(folder, name, O_RDWR);
  lock(file);
  std::optional<Slot> best;
  for (int reading = 0; reading < 3; ++reading) {  // An error that passes must cost nothing.
    bool unreadable = false;
    auto slot = newest_slot(file, &unreadable);
    if (!unreadable) return;
    if (slot && (!best || slot->sequence > best->sequence)) best = std::move(slot);
  }
  replace(folder, name, best ? best->value : initial);
}

void SlotFile::lock(const PrivateFile& file) {
  if (file.try_lock()) return;
  throw FolderInUse(fmt::format("another server is writing {}", file.path().string()));
}

void SlotFile::replace(const Directory& folder, const std::string& name, const Buffer& value) {
  replace_file(folder, name, block_of({0, value}) + block_of({1, value}));
}

void SlotFile::write(const Buffer& value, bool with_twin) {
  const Slot slot{forced_ + 1, value};
  const std::string block = block_of(slot);
  const std::uint64_t offset = slot.sequence % 2 * block_size;
  file_.write(block, offset);
  if (with_twin) file_.write(block, twins_at + offset);
  written_ = true;
}

void SlotFile::force() {
  if (!written_) return;
  file_.force_data();
  written_ = false;
  ++forced_;
}

std::string SlotFile::block_of(const Slot& slot) {
  storage::Blocks memory;
  return std::string(text_of(storage::seal(memory, slot, slot_seed)));
}

std::optional<SlotFile::Slot> SlotFile::slot_at(const PrivateFile& file, std::uint64_t offset,
                                                bool* unreadable) {
  std::array<std::byte, block_size> block{};
  try {
    std::ignore = file.read(block, offset);
  } catch (const DiskError&) {
    if (unreadable == nullptr) throw;
    *unreadable = true;
    return std::nullopt;
  }
  const auto payload = storage::unseal(block, slot_seed);
  return payload ? std::optional(decode<Slot>(*payload)) : std::nullopt;
}

std::optional<SlotFile::Slot> SlotFile::newest_slot(const PrivateFile& file, bool* unreadable,
                                                    std::uint64_t from) {
  std::optional<Slot> newest;
  for (const std::uint64_t offset : {from, from + block_size}) {
    auto slot = slot_at(file, offset, unreadable);
    if (slot && (!newest || slot->sequence > newest->sequence)) newest = std::move(slot);
  }
  return newest;
}

bool SlotFile::may_lack_last_write(const Directory& folder, const std::string& name) {
  const PrivateFile file(folder, name, O_RDONLY);
  bool unreadable = false;
  return std::ranges::any_of(std::array<std::uint64_t, 2>{0, block_size},
                             [&](std::uint64_t offset) {
                               return !slot_at(file, offset, &unreadable) &&
                                      !slot_at(file, twins_at + offset, &unreadable);
                             });
}

// A twin is the later only if its own block was damaged, or a power cut lost that.
std::optional<SlotFile::Slot> SlotFile::newest_slot_or_twin(const PrivateFile& file,
                                                            bool* unreadable) {
  const auto slot = newest_slot(file, unreadable);
  bool twin_unreadable = false;
  const auto twin = newest_slot(file, &twin_unreadable, twins_at);
  return slot && twin && twin->sequence > slot->sequence ? twin : slot;
}

void SlotFile::report_damage(const std::filesystem::path& path) {
  throw Corrupt(fmt::format(
      "{} is damaged at byte 0: both of its blocks are unreadable. It holds no data, so remove it",
      path.string()));
}

}  // namespace strake
