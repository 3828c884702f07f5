#include "archive/succession.hpp"

#include <charconv>
#include <ranges>
#include <set>

#include <fmt/core.h>

#include "archive/timeline.hpp"
#include "store/ownership.hpp"

namespace strake {
namespace {

// Empty. Servers share its lock, and a takeover has that alone.
constexpr const char* attendance_file = ".serving";
// The successor's name, and then these words if an operator preferred that one.
constexpr const char* record_file = "superseded";
constexpr std::string_view given_up_words = " given up";

std::optional<Directory> folder_of(const Directory& archive, std::uint64_t history) {
  return archive.find_child(history_folder_name(history));
}

std::optional<std::string> record_of(const Directory& archive, std::uint64_t history) {
  const auto folder = folder_of(archive, history);
  if (!folder || !folder->contains(record_file)) return std::nullopt;
  try {
    return PrivateFile(*folder, record_file, O_RDONLY).read();
  } catch (const DiskError&) {
    return "";  // It still bars.
  }
}

// Zero if the record is damaged.
std::optional<std::uint64_t> successor_of(const Directory& archive, std::uint64_t history) {
  const auto record = record_of(archive, history);
  if (!record) return std::nullopt;
  std::uint64_t successor = 0;
  std::from_chars(record->data(), record->data() + record->size(), successor, 16);
  return successor;
}

void record(const Directory& folder, std::uint64_t successor, std::string_view words = "") {
  try {
    replace_file(folder, record_file, fmt::format("{}{}\n", history_folder_name(successor), words));
  } catch (const DiskError&) {
    if (!words.empty()) throw;
    PrivateFile(folder, record_file, O_WRONLY | O_CREAT).force();  // It needs no room.
    folder.force();
  }
}

bool is_new_to(const Directory& archive, std::uint64_t history) {
  const auto folder = folder_of(archive, history);
  return !folder || archived_files(*folder).empty();
}

// Every file of this format has all the accounts, so any that can be read will do.
Pedigree pedigree_in(const Directory& folder, std::uint64_t history) {
  const std::vector<CommitNumber> files = archived_files(folder);
  for (const CommitNumber file : std::views::reverse(files)) {
    try {
      ArchiveFileReader reader(folder, history, file);
      if (reader.header() && reader.records().format() != record_format) break;
      reader.drop_leading_parts();
      while (const auto next = reader.next()) {
        const auto* change = std::get_if<AccountRecord>(&*next);
        if (change == nullptr) continue;
        Accounts accounts;
        apply_record(accounts, *change);
        return Pedigree::of(history, accounts);
      }
      if (reader.records().format() == first_record_format) break;
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): an earlier file may tell.
    }
  }
  return {history};
}

// The other histories of the database that no record bars.
std::vector<Pedigree> rivals_of(const Directory& archive, const Pedigree& own) {
  std::set<std::uint64_t> kin;
  const auto add_line = [&](std::optional<std::uint64_t> history) {
    while (history && kin.insert(*history).second) history = successor_of(archive, *history);
  };
  add_line(own.history);
  std::ranges::for_each(own.ancestors, add_line);

  std::vector<Pedigree> rivals;
  for (const std::uint64_t history : archived_histories(archive)) {
    try {
      if (history == own.history || successor_of(archive, history)) continue;
      Pedigree other =
          pedigree_in(Directory(archive.path() / history_folder_name(history)), history);
      if (kin.contains(history) || (!own.origin.empty() && other.origin == own.origin)) {
        rivals.push_back(std::move(other));
      }
    } catch (const DiskError&) {
      if (kin.contains(history)) throw;  // Any other may be another user's database.
    }
  }
  return rivals;
}

[[noreturn]] void report_attended(const Directory& archive, std::uint64_t history) {
  throw CopiedFolder(fmt::format(
      "a server of history {} of this database is running with the archive in {}. Give a trial no "
      "archive, or one of its own. To replace that database, first stop its server or all its "
      "members",
      history_folder_name(history), archive.path().string()));
}

// A server of release 0.3 locks only the end.
void require_unattended(const Directory& archive, std::uint64_t history) {
  const Directory folder(archive.path() / history_folder_name(history));
  const auto is_held = [&](const std::string& name, auto test) {
    if (!folder.contains(name)) return false;
    const PrivateFile file(folder, name, O_RDONLY);
    try {
      return std::invoke(test, file);
    } catch (const DiskError&) {
      return false;  // A file system that has no locks is no reason to do without it.
    }
  };
  if (is_held(attendance_file, &PrivateFile::shared_elsewhere) ||
      is_held(end_name_in(folder), &PrivateFile::locked_elsewhere)) {
    report_attended(archive, history);
  }
}

bool descends_from(const Pedigree& pedigree, std::uint64_t history) {
  return std::ranges::count(pedigree.ancestors, history) > 0;
}

// Those that a takeover would bar.
std::vector<Pedigree> check_takeover(const Directory& archive, const Pedigree& own) {
  if (const auto successor = successor_of(archive, own.history)) {
    throw Superseded(archive, own.history, *successor);
  }
  if (!is_new_to(archive, own.history)) return {};
  std::vector<Pedigree> rivals = rivals_of(archive, own);
  for (const Pedigree& rival : rivals) {
    // One that has lost its files here, or had them elsewhere, is no new history.
    if (descends_from(rival, own.history) ||
        (own.was_archived && !descends_from(own, rival.history))) {
      throw Superseded(archive, own.history, rival.history);
    }
    require_unattended(archive, rival.history);
  }
  return rivals;
}

// While the result lives, none of them can begin to be attended, nor be taken over by another.
std::vector<PrivateFile> bar(const Directory& archive, const std::vector<Pedigree>& rivals,
                             std::uint64_t successor, std::string_view words = "") {
  std::vector<Directory> folders;
  std::vector<PrivateFile> locks;
  for (const Pedigree& rival : rivals) {
    const Directory& folder =
        folders.emplace_back(archive.path() / history_folder_name(rival.history));
    require_unattended(archive, rival.history);
    if (!locks.emplace_back(folder, attendance_file, O_RDWR | O_CREAT).try_lock() ||
        folder.contains(record_file)) {
      report_attended(archive, rival.history);
    }
  }
  for (const Directory& folder : folders) record(folder, successor, words);
  return locks;
}

}  // namespace

Pedigree Pedigree::of(std::uint64_t history, const std::optional<Accounts>& accounts) {
  Pedigree pedigree{history};
  if (!accounts) return pedigree;
  pedigree.origin = accounts->server.origin;
  std::ranges::transform(accounts->server.sources, std::back_inserter(pedigree.ancestors),
                         &RestoreSource::history);
  return pedigree;
}

Superseded::Superseded(const Directory& archive, std::uint64_t history, std::uint64_t successor)
    : Error(fmt::format(
          "the archive in {} shows that the database went on as {}", archive.path().string(),
          successor != 0 ? "history " + history_folder_name(successor) : "another history")),
      folder_(std::make_shared<const std::filesystem::path>(archive.path() /
                                                            history_folder_name(history))) {}

PrivateFile attend(const Directory& folder) {
  PrivateFile file(folder, attendance_file, O_RDONLY | O_CREAT);
  file.share_lock();
  return file;
}

void require_live(const Directory& archive, const Pedigree& own) { check_takeover(archive, own); }

std::optional<PrivateFile> take_archive_over(const Directory& archive, const Pedigree& own) {
  const std::vector<PrivateFile> locks = bar(archive, check_takeover(archive, own), own.history);
  if (locks.empty()) return std::nullopt;
  try {
    return attend(archive.make_child(history_folder_name(own.history)));
  } catch (const DiskError&) {
    return std::nullopt;  // The archiver needs that folder too, and reports it.
  }
}

void require_no_running_ancestor(const Directory& archive, const Pedigree& own) {
  for (const std::uint64_t ancestor : own.ancestors) {
    if (ancestor != own.history && folder_of(archive, ancestor) &&
        !successor_of(archive, ancestor)) {
      require_unattended(archive, ancestor);
    }
  }
}

std::optional<std::uint64_t> missing_successor_of(const Directory& archive, std::uint64_t history) {
  const std::uint64_t successor = successor_of(archive, history).value_or(0);
  return successor != 0 && !folder_of(archive, successor) ? std::optional(successor) : std::nullopt;
}

void take_archive_back(const Directory& archive, const Pedigree& own) {
  const auto locks = bar(archive, rivals_of(archive, own), own.history, given_up_words);
  const auto folder = folder_of(archive, own.history);
  if (folder && folder->remove(record_file)) folder->force();
}

// So was one whose successors lead only to one that was.
bool was_given_up(const Directory& archive, std::uint64_t history) {
  for (std::set<std::uint64_t> seen; seen.insert(history).second;) {
    const auto text = record_of(archive, history);
    if (!text) break;
    if (text->find(given_up_words) != std::string::npos) return true;
    history = successor_of(archive, history).value_or(history);
  }
  return false;
}

void require_no_unrecorded_successor(const Directory& archive, const Pedigree& own,
                                     std::span<const Epoch> epochs,
                                     std::optional<std::uint64_t> noted) {
  const auto folder = folder_of(archive, own.history);
  if (!folder || folder->contains(record_file)) return;
  for (const std::uint64_t other : archived_histories(archive)) {
    try {
      if (other == own.history || successor_of(archive, other)) continue;
      if (other != noted && !began_after(archive, other, own.history, own.origin, epochs)) continue;
    } catch (const Error&) {
      continue;  // This history needs none of it.
    }
    try {
      record(*folder, other);
    } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): the next look finds the same.
    }
    throw Superseded(archive, own.history, other);
  }
}

}  // namespace strake
