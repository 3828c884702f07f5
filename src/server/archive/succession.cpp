#include "archive/succession.hpp"

#include <charconv>
#include <ranges>
#include <set>

#include <fmt/core.h>

#include "archive/timeline.hpp"
#include "store/recovery/ownership.hpp"

namespace strake {
namespace {

// Empty. Servers share its lock, and a takeover has that alone.
constexpr const char* attendance_file = ".serving";
// Empty. An operator has preferred a history that this one had replaced.
constexpr const char* given_up_file = "given-up";

// An empty file, so that it needs no room. The folders of both histories have it, since either may
// be pruned or left out of a copy.
struct Replacement {
  std::uint64_t history = 0;
  std::uint64_t successor = 0;

  auto operator<=>(const Replacement&) const = default;
  [[nodiscard]] std::string name() const {
    return history_folder_name(history) + "-replaced-by-" + history_folder_name(successor);
  }
};
using Replacements = std::set<Replacement>;

std::optional<Directory> folder_of(const Directory& archive, std::uint64_t history) {
  return archive.find_child(history_folder_name(history));
}

Replacements records_of(const Directory& archive, std::uint64_t history) {
  Replacements records;
  const auto folder = folder_of(archive, history);
  if (!folder) return records;
  for (const std::string& name : folder->list()) {
    Replacement record;
    const char* end = name.data() + name.size();
    std::from_chars(name.data(), end, record.history, 16);
    std::from_chars(name.data() + (name.rfind('-') + 1), end, record.successor, 16);
    if (record.successor != 0 && name == record.name()) records.insert(record);
  }
  return records;
}

Replacements all_records(const Directory& archive, std::uint64_t own) {
  Replacements records;
  for (const std::uint64_t history : archived_histories(archive)) {
    try {
      records.merge(records_of(archive, history));
    } catch (const DiskError&) {
      if (history == own) throw;  // Any other may be another user's database.
    }
  }
  return records;
}

// The live one, if that is among those that replaced the history.
std::optional<std::uint64_t> successor_of(const Replacements& records, std::uint64_t history) {
  std::optional<std::uint64_t> found;
  for (const Replacement& record : records) {
    if (record.history != history) continue;
    found = record.successor;
    if (std::ranges::count(records, record.successor, &Replacement::history) == 0) break;
  }
  return found;
}

void make_empty_file(const Directory& folder, const std::string& name) {
  PrivateFile(folder, name, O_WRONLY | O_CREAT).force();
  folder.force();
}

// One of its two copies is enough.
void write_record(const Directory& archive, const Replacement& record) {
  std::optional<std::string> failure;
  bool written = false;
  for (const std::uint64_t history : {record.history, record.successor}) {
    try {
      const auto folder = folder_of(archive, history);
      if (!folder) continue;
      make_empty_file(*folder, record.name());
      written = true;
    } catch (const DiskError& error) {
      failure = error.what();
    }
  }
  if (failure && !written) throw DiskError(*failure);
}

// From format 4 on, every file has all the accounts, so any that can be read will do.
std::optional<Accounts> any_accounts_in(const Directory& folder, std::uint64_t history) {
  const std::vector<CommitNumber> files = archived_files(folder);
  for (const CommitNumber file : std::views::reverse(files)) {
    try {
      ArchiveFileReader reader(folder, history, file);
      if (reader.header() && reader.records().format() < logged_accounts_format) break;
      reader.drop_leading_parts();
      while (const auto next = reader.next()) {
        const auto* change = std::get_if<AccountRecord>(&*next);
        if (change == nullptr) continue;
        Accounts accounts;
        apply_record(accounts, *change);
        return accounts;
      }
      if (reader.records().format() == first_record_format) break;
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): an earlier file may tell.
    }
  }
  return std::nullopt;
}

Pedigree pedigree_in(const Directory& archive, std::uint64_t history) {
  try {
    const Directory folder(archive.path() / history_folder_name(history));
    Pedigree pedigree = Pedigree::of(history, any_accounts_in(folder, history));
    pedigree.generation = noted_generation(folder);
    return pedigree;
  } catch (const DiskError&) {
    return {history};
  }
}

bool descends_from(const Pedigree& pedigree, std::uint64_t history) {
  return std::ranges::count(pedigree.ancestors, history) > 0;
}

bool is_marked_given_up(const Directory& archive, std::uint64_t history) {
  const auto folder = folder_of(archive, history);
  return folder && folder->contains(given_up_file);
}

// The database's other histories that have a folder in the archive, or that a record names.
std::set<std::uint64_t> kin_of(const Directory& archive, const Replacements& records,
                               const Pedigree& own) {
  std::set<std::uint64_t> kin;
  const auto add = [&](std::uint64_t history) {
    kin.insert(history);
    for (std::size_t known = 0; std::exchange(known, kin.size()) != kin.size();) {
      for (const auto& [earlier, later] : records) {
        if (kin.contains(earlier) || kin.contains(later)) kin.insert({earlier, later});
      }
    }
  };
  add(own.history);
  for (const std::uint64_t history : archived_histories(archive)) {
    if (kin.contains(history)) continue;
    if (descends_from(own, history) ||
        (!own.origin.empty() && pedigree_in(archive, history).origin == own.origin)) {
      add(history);
    }
  }
  kin.erase(own.history);
  return kin;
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
  const auto is_held = [&](auto name_in, auto test) {
    try {
      const auto folder = folder_of(archive, history);
      return folder && std::invoke(test, PrivateFile(*folder, name_in(*folder), O_RDONLY));
    } catch (const DiskError&) {
      return false;  // The file may be missing, or its file system may have no locks.
    }
  };
  if (is_held([](const Directory&) { return attendance_file; }, &PrivateFile::shared_elsewhere) ||
      is_held(end_name_in, &PrivateFile::locked_elsewhere)) {
    report_attended(archive, history);
  }
}

// For two that have never shared an archive, and so have no record. Doubt counts against `own`.
bool may_have_replaced(const Pedigree& rival, const Pedigree& own) {
  const bool is_older = rival.generation != 0 && rival.generation < own.generation;
  return descends_from(rival, own.history) || !(own.is_unserved || is_older);
}

// Gives its kin.
std::set<std::uint64_t> check_takeover(const Directory& archive, const Replacements& records,
                                       const Pedigree& own) {
  if (const auto successor = successor_of(records, own.history)) {
    throw Superseded(archive, own.history, *successor);
  }
  const auto folder = folder_of(archive, own.history);
  const bool is_new = !folder || archived_files(*folder).empty();
  std::set<std::uint64_t> kin = kin_of(archive, records, own);
  for (const std::uint64_t history : kin) {
    if (successor_of(records, history)) continue;
    if (is_new)
      std::ignore = records_of(archive, history);  // One that it cannot read may be running.
    if (is_new && !descends_from(own, history) &&
        may_have_replaced(pedigree_in(archive, history), own)) {
      throw Superseded(archive, own.history, history);
    }
    require_unattended(archive, history);
  }
  return kin;
}

// While the result lives, the history cannot begin to be attended, nor be replaced by a third.
std::optional<PrivateFile> shut_out(const Directory& archive, const Replacement& planned) {
  require_unattended(archive, planned.history);
  try {
    const auto folder = folder_of(archive, planned.history);
    if (!folder) return std::nullopt;
    PrivateFile lock(*folder, attendance_file, O_RDWR | O_CREAT);
    if (!lock.try_lock() || successor_of(records_of(archive, planned.history), planned.history)
                                    .value_or(planned.successor) != planned.successor) {
      report_attended(archive, planned.history);
    }
    return lock;
  } catch (const DiskError&) {
    return std::nullopt;  // An earlier history's folder may have been made read-only.
  }
}

std::optional<PrivateFile> replace_all(const Directory& archive, const Replacements& records,
                                       std::set<std::uint64_t> kin, std::uint64_t own) {
  std::erase_if(kin, [&](std::uint64_t history) { return records.contains({history, own}); });
  if (kin.empty()) return std::nullopt;
  std::vector<std::optional<PrivateFile>> locks;
  for (const std::uint64_t history : kin) {
    if (!successor_of(records, history)) locks.push_back(shut_out(archive, {history, own}));
  }
  std::optional<PrivateFile> attendance;
  try {
    attendance = attend(archive.make_child(history_folder_name(own)));
  } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): the archiver reports it.
  }
  for (const std::uint64_t history : kin) write_record(archive, {history, own});
  return attendance;
}

}  // namespace

std::uint64_t read_generation(const Directory& folder) {
  if (!folder.contains(generation_file)) return 0;
  const std::string text = read_needed_file(folder, generation_file);
  std::uint64_t generation = 0;
  std::from_chars(text.data(), text.data() + text.size(), generation);
  if (text == fmt::format("{}\n", generation)) return generation;
  throw Corrupt(
      fmt::format("{} is damaged. It holds no data, so remove it. If a cluster's URL then fails, "
                  "make a new one",
                  (folder.path() / generation_file).string()));
}

std::uint64_t noted_generation(const Directory& folder) {
  try {
    return read_generation(folder);
  } catch (const Error&) {
    return 0;
  }
}

Pedigree Pedigree::of(std::uint64_t history, const std::optional<Accounts>& accounts) {
  Pedigree pedigree{history};
  if (!accounts) return pedigree;
  pedigree.origin = accounts->server.origin;
  std::ranges::transform(accounts->server.sources, std::back_inserter(pedigree.ancestors),
                         &RestoreSource::history);
  return pedigree;
}

Superseded::Superseded(const Directory& archive, std::uint64_t history, std::uint64_t successor)
    : Error(fmt::format("the archive in {} shows that the database went on as history {}",
                        archive.path().string(), history_folder_name(successor))),
      folder_(std::make_shared<const std::filesystem::path>(archive.path() /
                                                            history_folder_name(history))) {}

PrivateFile attend(const Directory& folder) {
  PrivateFile file(folder, attendance_file, O_RDONLY | O_CREAT);
  file.share_lock();
  return file;
}

void require_live(const Directory& archive, const Pedigree& own) {
  check_takeover(archive, all_records(archive, own.history), own);
}

void require_still_live(const Directory& archive, std::uint64_t history) {
  if (const auto successor = successor_of(records_of(archive, history), history)) {
    throw Superseded(archive, history, *successor);
  }
}

std::optional<PrivateFile> take_archive_over(const Directory& archive, const Pedigree& own) {
  const Replacements records = all_records(archive, own.history);
  return replace_all(archive, records, check_takeover(archive, records, own), own.history);
}

// If this is cut short no history is live, and it can be repeated.
void take_archive_back(const Directory& archive, const Pedigree& own) {
  const Replacements records = all_records(archive, own.history);
  const auto attendance = replace_all(archive, records, kin_of(archive, records, own), own.history);
  const auto remove = [&](std::uint64_t history, const std::string& name) {
    const auto folder = folder_of(archive, history);
    if (folder && folder->remove(name)) folder->force();
  };
  remove(own.history, given_up_file);
  for (const Replacement& record : records) {
    if (record.history != own.history) continue;
    if (const auto later = folder_of(archive, record.successor))
      make_empty_file(*later, given_up_file);
    remove(record.history, record.name());
    remove(record.successor, record.name());
  }
}

std::vector<std::uint64_t> successors_of(const Directory& archive, std::uint64_t history) {
  std::vector<std::uint64_t> successors;
  for (const Replacement& record : records_of(archive, history)) {
    if (record.history == history) successors.push_back(record.successor);
  }
  return successors;
}

bool is_offshoot(const Directory& archive, const Pedigree& own) {
  const std::vector<std::uint64_t> successors = successors_of(archive, own.history);
  return !successors.empty() && !is_marked_given_up(archive, own.history) &&
         std::ranges::all_of(successors, std::bind_front(descends_from, std::cref(own)));
}

bool was_given_up(const Directory& archive, const Pedigree& later, std::uint64_t earlier) {
  if (is_marked_given_up(archive, later.history)) return true;
  return std::ranges::any_of(all_records(archive, earlier), [&](const Replacement& record) {
    return record.history == later.history &&
           (record.successor == earlier || descends_from(later, record.successor));
  });
}

void require_no_unrecorded_successor(const Directory& archive, const Pedigree& own,
                                     std::span<const Epoch> epochs,
                                     std::optional<std::uint64_t> noted) {
  if (!folder_of(archive, own.history)) return;
  const Replacements records = all_records(archive, own.history);
  if (successor_of(records, own.history)) return;
  for (const std::uint64_t other : archived_histories(archive)) {
    try {
      if (other == own.history || successor_of(records, other)) continue;
      if (other != noted && !began_after(archive, other, own.history, own.origin, epochs)) continue;
    } catch (const Error&) {
      continue;  // This history needs none of it.
    }
    try {
      write_record(archive, {own.history, other});
    } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): the next look finds the same.
    }
    throw Superseded(archive, own.history, other);
  }
}

}  // namespace strake
