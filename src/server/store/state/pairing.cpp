#include "store/state/pairing.hpp"

#include <charconv>

#include <fmt/format.h>

#include "store/pages/page_file.hpp"
#include "store/state/root.hpp"

namespace strake::storage {
namespace {

// While it exists, halves of two parts that were copied together are being replaced.
constexpr const char* pairing_file = "state/pairing";

struct Half {
  std::string part;
  std::uint64_t number = 0;
  std::uint64_t former = 0;

  [[nodiscard]] std::string prefix() const { return fmt::format("{0}/{0}-pair-", part); }
  [[nodiscard]] std::string name() const {
    return fmt::format("{}{:016x}-{:016x}", prefix(), number, former);
  }
  [[nodiscard]] bool exists() const { return number != 0; }
};

// There are several if another folder was written over this one, and never none.
std::vector<Half> halves_in(Disk& disk, const std::string& part) {
  std::vector<Half> halves;
  for (const std::string& name : disk.list(part)) {
    Half half{part};
    if (name.size() != half.name().size()) continue;
    const char* end = name.data() + name.size();
    const char* dash = std::from_chars(&name[half.prefix().size()], end, half.number, 16).ptr;
    if (dash != end) std::from_chars(dash + 1, end, half.former, 16);
    if (name == half.name()) halves.push_back(half);
  }
  if (halves.empty()) halves.push_back({part});
  return halves;
}

// Durably, or not at all if there is no room.
bool replace_half(Disk& disk, const Half& from, const Half& to) {
  if (from.exists() ? !disk.rename(from.name(), to.name()) : !disk.create(to.name())) return false;
  disk.force_folder(to.part);
  return true;
}

bool is_being_paired(Disk& disk) {
  return std::ranges::count(disk.list(state_folder), pairing_file) > 0;
}

}  // namespace

bool were_copied_together(Disk& disk) {
  if (is_being_paired(disk)) return true;
  const std::vector<Half> state = halves_in(disk, state_folder);
  const std::vector<Half> pages = halves_in(disk, PageFile::folder);
  const auto fits = [&](const Half& half) {
    return std::ranges::count(pages, half.number, &Half::number) > 0 ||
           std::ranges::count(pages, half.number, &Half::former) > 0;
  };
  return state.size() == pages.size() && std::ranges::all_of(state, fits);
}

bool is_paired(Disk& disk) {
  return !is_being_paired(disk) && halves_in(disk, state_folder).size() == 1 &&
         were_copied_together(disk);
}

bool was_ever_paired(Disk& disk) { return halves_in(disk, state_folder).front().exists(); }

void require_paired(Disk& disk, bool member) {
  if (!is_paired(disk)) report_old_volume(disk, member);
}

void require_copied_together(Disk& disk, bool member) {
  if (!were_copied_together(disk)) report_old_volume(disk, member);
}

void report_old_volume(const Disk& disk, bool member) {
  const std::string fact = fmt::format("{} and {} are from different times",
                                       disk.path(PageFile::folder), disk.path(state_folder));
  if (member) throw Corrupt(fact);
  throw Corrupt(fmt::format(
      "{0}, so one is an old volume. Mount the current one, or restore a backup. To serve what is "
      "left, run `strake adopt {1} --new-history`, start it, and see `strake lost`",
      fact, disk.path("")));
}

void renew_pair(Disk& disk) {
  const Half state = halves_in(disk, state_folder).front();
  const Half pages = halves_in(disk, PageFile::folder).front();
  const std::uint64_t number = disk.random() | 1;
  const Half either{pages.part, number, state.number};
  if (replace_half(disk, pages, either) && replace_half(disk, state, {state.part, number, number}))
    replace_half(disk, either, {pages.part, number, number});
}

void confirm_pair(Disk& disk) {
  for (const char* part : {PageFile::folder, state_folder}) disk.force_folder(part);
  renew_pair(disk);
}

void pair_anew(Disk& disk) {
  if (halves_in(disk, state_folder).size() > 1 && !is_being_paired(disk) &&
      were_copied_together(disk) && disk.create(pairing_file)) {
    disk.force_folder(state_folder);
  }
  for (const char* part : {PageFile::folder, state_folder}) {
    for (const Half& half : halves_in(disk, part)) {
      if (half.exists()) disk.remove(half.name());
    }
  }
  confirm_pair(disk);
  if (!is_being_paired(disk)) return;
  disk.remove(pairing_file);
  disk.force_folder(state_folder);
}

}  // namespace strake::storage
