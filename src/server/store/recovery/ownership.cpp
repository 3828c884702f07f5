#include "store/recovery/ownership.hpp"

#include <algorithm>
#include <bit>
#include <charconv>
#include <map>

#include <fmt/format.h>

#include "store/disk/frame.hpp"

namespace strake::storage {
namespace {

constexpr const char* first_part = store_folders.front();
constexpr const char* end_file = "state/log-end";
constexpr std::size_t digits = 16;  // Of each number in a name.

std::vector<Mark> marks_in(Disk& disk, const std::string& part) {
  std::vector<Mark> marks;
  for (const std::string& name : disk.list(part)) {
    Mark mark{part};
    if (name.size() != mark.name().size()) continue;
    std::size_t at = mark.prefix().size();
    for (std::uint64_t* field : {&mark.owner, &mark.self, &mark.log_end}) {
      std::from_chars(name.data() + at, name.data() + at + digits, *field, 16);
      at += digits + 1;
    }
    if (name == mark.name()) marks.push_back(mark);
  }
  return marks;
}

// Zero if there is none. A damaged one may have been torn.
std::uint64_t written_end(Disk& disk) {
  const auto file = disk.open(end_file);
  Blocks memory;
  try {
    const auto payload = file ? unseal(memory.read(*file, 0, block_size), 0) : std::nullopt;
    return payload ? load<std::uint64_t>(payload->data()) : 0;
  } catch (const DiskError&) {
    return 0;
  }
}

bool write_end(Disk& disk, std::uint64_t log_end) {
  const auto file = disk.open(end_file);
  if (!file || file->size() < block_size) return false;
  Blocks memory;
  file->write_forced(0, seal(memory, log_end, 0));
  return true;
}

void limit_written_end(Disk& disk, std::uint64_t log_end) {
  if (written_end(disk) > log_end) write_end(disk, log_end);
}

std::uint64_t self_of(Disk& disk, const std::string& part, const std::string& file) {
  return disk.fingerprint(file) ^ std::rotl(disk.fingerprint(part), 32);
}

bool is_true(Disk& disk, const Mark& mark) {
  return mark.self == self_of(disk, mark.part, mark.name());
}

[[noreturn]] void report_copy(const Disk& disk, const char* part) {
  throw CopiedFolder(fmt::format(
      "{0} is a copy, or its folder {1} is, and may lack commits. If it holds every commit, as "
      "after a move, run `strake adopt {0} --current`. Otherwise serve the original, or run "
      "`strake adopt {0} --new-history`",
      disk.path(""), part));
}

// Durably, or not at all if there is no room.
bool rename_mark(Disk& disk, const std::string& part, const std::string& from,
                 const std::string& to) {
  if (from != to && !disk.rename(from, to)) return false;
  disk.force_folder(part);
  return true;
}

// Into the digits that come before `end`.
void write_hex(std::uint64_t field, std::string::iterator end) {
  for (std::size_t left = digits; left > 0; --left, field >>= 4)
    *--end = "0123456789abcdef"[field & 15];
}

// Gives its name, or nothing if there is no room.
std::optional<std::string> make_mark(Disk& disk, Mark mark) {
  const auto file = disk.create(mark.draft());
  if (!file) return std::nullopt;
  file->force();
  mark.self = self_of(disk, mark.part, mark.draft());
  if (rename_mark(disk, mark.part, mark.draft(), mark.name())) return mark.name();
  disk.remove(mark.draft());
  return std::nullopt;
}

void remove_marks(Disk& disk, const std::map<std::string, std::string>& parts_by_name) {
  for (const auto& [name, part] : parts_by_name) {
    disk.remove(name);
    disk.force_folder(part);
  }
}

// The first that is a copy, or null.
const char* copied_part(Disk& disk, bool marked) {
  std::uint64_t most = 0;
  for (const char* part : store_folders) {
    const std::vector<Mark> marks = marks_in(disk, part);
    // A part with nothing in it is lost rather than copied, which recovery reports.
    if (marks.empty() && marked && !holds_nothing(disk, part)) return part;
    for (const Mark& mark : marks) {
      // The first part's mark is advanced first, and only once the root says `marked`.
      if (marked && std::string_view(part) == first_part) most = mark.log_end;
      if (marks.size() > 1 || mark.log_end > most || !is_true(disk, mark)) return part;
    }
  }
  return nullptr;
}

void require_unshared(Disk& disk) {
  for (const char* part : store_folders) {
    for (const Mark& mark : marks_in(disk, part)) {
      if (mark.owner == disk.fingerprint("") || disk.lies_inside(part) || !is_true(disk, mark)) {
        continue;
      }
      throw CopiedFolder(fmt::format(
          "{} belongs to another database folder, of which this may be a copy. Give this one a "
          "copy of its own, as `cp -aL` does. Only if the other is gone for good, remove {} and "
          "run `strake adopt`",
          disk.path(part), disk.path(mark.name())));
    }
  }
}

}  // namespace

// The part is named twice, since two parts may be links to one folder.
std::string Mark::prefix() const { return fmt::format("{0}/{0}-owner-", part); }

std::string Mark::name() const {
  return fmt::format("{}{:016x}-{:016x}-{:016x}", prefix(), owner, self, log_end);
}

void require_adoptable(Disk& disk) {
  require_unshared(disk);
  for (const char* part : store_folders) {
    for (const std::string& name : disk.list(part)) {
      if (disk.lies_inside(name)) continue;
      throw CopiedFolder(
          fmt::format("{} is a link, so it may also be another database folder's. Adopt a copy "
                      "that has files of its own, as `cp -aL` makes",
                      disk.path(name)));
    }
  }
}

void require_original(Disk& disk, bool marked) {
  require_unshared(disk);
  if (const char* part = copied_part(disk, marked)) report_copy(disk, part);
}

bool is_original(Disk& disk, bool marked) { return copied_part(disk, marked) == nullptr; }

bool is_own_mark(Disk& disk, const std::string& name) {
  const std::string part = name.substr(0, name.find('/'));
  const auto is_it = [&](const Mark& mark) {
    return mark.name() == name && mark.owner == disk.fingerprint("");
  };
  return name == Mark{part}.draft() || std::ranges::any_of(marks_in(disk, part), is_it);
}

// No old mark goes until every part has its new one.
bool mark_parts(Disk& disk, std::uint64_t log_end) {
  std::map<std::string, std::string> added;
  std::map<std::string, std::string> old;
  for (std::uint64_t end = log_end; const char* part : store_folders) {
    const Mark wanted{part, disk.fingerprint(""), 0, std::exchange(end, 0)};  // The first's.
    const std::vector<Mark> marks = marks_in(disk, part);
    if (marks.size() == 1 && marks[0].log_end == wanted.log_end && is_true(disk, marks[0])) {
      disk.force_folder(part);  // Whoever made it may have died before this.
      continue;
    }
    const auto name = make_mark(disk, wanted);
    if (!name) {
      remove_marks(disk, added);
      return false;
    }
    for (const Mark& mark : marks) old.emplace(mark.name(), part);
    // Where files have no fingerprints, it may have replaced one of the same name.
    if (old.erase(*name) == 0) added.emplace(*name, part);
  }
  limit_written_end(disk, log_end);
  remove_marks(disk, old);
  return true;
}

// Of two marks, the lesser came with the files that were written over the folder.
std::uint64_t marked_log_end(Disk& disk, bool marked) {
  const std::vector<Mark> marks = marks_in(disk, first_part);
  if (!marked || marks.empty()) return 0;
  const std::uint64_t named = std::ranges::min(marks, {}, &Mark::log_end).log_end;
  return marks.size() == 1 ? std::max(named, written_end(disk)) : named;
}

void advance_marks(Disk& disk, std::uint64_t log_end, std::uint64_t witnessed) {
  limit_written_end(disk, std::max(log_end, witnessed));
  for (const char* part : store_folders) {
    const std::uint64_t end = std::max(log_end, std::exchange(witnessed, 0));
    // The last start may have died before forcing its rename, which this one must not overtake.
    disk.force_folder(part);
    for (const Mark& mark : marks_in(disk, part)) {
      const Mark advanced{part, disk.fingerprint(""), mark.self, end};
      if (!rename_mark(disk, part, mark.name(), advanced.name())) return;
    }
  }
}

EndMark::EndMark(Disk& disk, bool marked) : disk_(disk), address_(marked_log_end(disk, marked)) {
  const std::vector<Mark> marks = marks_in(disk, first_part);
  if (!marked || marks.empty()) return;
  name_ = marks.front().name();
  named_ = marks.front().log_end;
}

void EndMark::prepare_for_full_disk() {
  auto file = disk_.open(end_file);
  if (!file) file = disk_.create(end_file);
  if (!file || !file->reserve(block_size)) return;
  file->force();
  disk_.force_folder(first_part);
}

bool EndMark::advance(std::uint64_t log_end) {
  if (name_.empty()) return false;
  next_name_ = name_;
  write_hex(log_end, next_name_.end());
  if (log_end < address_) limit_written_end(disk_, log_end);
  if (rename_mark(disk_, first_part, name_, next_name_)) {
    name_.swap(next_name_);
    named_ = log_end;
  } else if (log_end < named_ || !write_end(disk_, log_end)) {
    return false;
  }
  address_ = log_end;
  return true;
}

}  // namespace strake::storage
