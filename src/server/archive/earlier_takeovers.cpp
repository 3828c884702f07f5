#include "archive/earlier_takeovers.hpp"

#include <charconv>
#include <ranges>
#include <set>

#include <fmt/core.h>

#include "archive/timeline.hpp"

namespace strake::earlier_takeovers {
namespace {

constexpr const char* generation_file = "generation";
// Empty. An operator has preferred a history that this one had replaced.
constexpr const char* given_up_file = "given-up";

// An empty file, in the folders of both histories.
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

std::string origin_in(const Directory& archive, std::uint64_t history) {
  try {
    const Directory folder(archive.path() / history_folder_name(history));
    return Pedigree::of(history, any_accounts_in(folder, history)).origin;
  } catch (const DiskError&) {
    return {};
  }
}

bool descends_from(const Pedigree& pedigree, std::uint64_t history) {
  return std::ranges::count(pedigree.ancestors, history) > 0;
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
        (!own.origin.empty() && origin_in(archive, history) == own.origin)) {
      add(history);
    }
  }
  kin.erase(own.history);
  return kin;
}

// Whether by the clocks `history` made all its commits after the folder was last served with the
// archive. An adopted history may begin by repeating some of the folder's.
bool began_after(const Directory& archive, std::uint64_t history, const Pedigree& own) try {
  const Directory folder(archive.path() / history_folder_name(history));
  const auto end = readable_end(folder);
  const auto last_served =
      readable_end(Directory(archive.path() / history_folder_name(own.history)));
  if (!end || !last_served || end->time <= last_served->time) return false;
  const std::vector<Epoch> epochs = own.epochs();
  bool related = false;
  bool later = false;
  for (const CommitNumber file : archived_files(folder)) {
    ArchiveFileReader reader(folder, history, file);
    reader.drop_leading_parts();
    while (const auto record = reader.next()) {
      const auto* change = std::get_if<AccountRecord>(&*record);
      const auto* commit = std::get_if<WholeCommit>(&*record);
      if (change != nullptr && !related) {  // A restore logs the accounts after its commits.
        Accounts accounts;
        apply_record(accounts, *change);
        if (accounts.server.origin != own.origin) return false;
        related = true;
      } else if (commit != nullptr && reader.through().epoch != epoch_of(commit->number, epochs)) {
        if (commit->time <= last_served->time) return false;
        later = true;
      }
      if (related && later) return true;
    }
  }
  return false;
} catch (const Error&) {
  return false;  // The folder needs none of it.
}

bool is_numbered(const Lineage& lineage) { return lineage.replaced_below == lineage.generation; }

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

Lineage stand_in_for(std::uint64_t history) { return {Lineage().successor(history).generation}; }

// A replaced history gets a tenure only by listing its successor. So one that does not is older
// than the record, and so is any that replaced it and knows nothing of that successor either.
std::vector<Tenure> take_ended(const Directory& archive, std::vector<Tenure>& tenures) {
  if (tenures.empty()) return {};
  const Replacements records = all_records(archive, /*own=*/0);
  const auto has_ended = [&, all = tenures](const Tenure& tenure) {
    return std::ranges::any_of(all, [&](const Tenure& replaced) {
      const auto successor = successor_of(records, replaced.history);
      const auto precedes = [&](const Tenure& it) {
        const bool lost_its_list = it.lineage.replaced.empty() && !is_numbered(it.lineage);
        return it.history != *successor && !lost_its_list &&
               !it.lineage.replaces(stand_in_for(*successor).generation);
      };
      return successor && precedes(replaced) && precedes(tenure) &&
             tenure.lineage.continues(replaced.lineage.generation);
    });
  };
  std::vector<Tenure> ended;
  std::ranges::copy_if(tenures, std::back_inserter(ended), has_ended);
  std::erase_if(tenures, has_ended);
  return ended;
}

std::vector<Tenure> tenures_against(const Directory& archive, const Tenures& tenures,
                                    const Pedigree& own) {
  const Replacements records = all_records(archive, own.history);
  if (const auto successor = successor_of(records, own.history)) {
    return {{*successor, stand_in_for(*successor)}};
  }
  const auto folder = folder_of(archive, own.history);
  const bool is_new = !folder || archived_files(*folder).empty();
  std::vector<Tenure> found;
  const auto add = [&](std::uint64_t history) {
    found.push_back({history, stand_in_for(history)});
  };
  for (const Tenure& holder : tenures.holders()) {
    if (holder.history == own.history || !is_numbered(own.lineage)) continue;
    if (!is_new || !descends_from(own, holder.history)) add(holder.history);
  }
  if (!tenures.all().empty())
    return found;  // The first with a tenure has answered to all the rest.
  for (const std::uint64_t history : kin_of(archive, records, own)) {
    if (successor_of(records, history)) continue;
    if (is_new ? !descends_from(own, history)
               : history == own.later_history || began_after(archive, history, own)) {
      add(history);
    }
  }
  return found;
}

std::vector<std::uint64_t> live_histories(const Directory& archive, const Pedigree& own) {
  const Replacements records = all_records(archive, own.history);
  std::vector<std::uint64_t> found;
  for (const std::uint64_t history : kin_of(archive, records, own)) {
    if (!successor_of(records, history)) found.push_back(history);
  }
  return found;
}

std::vector<Lineage> lineages(const Directory& archive, const Tenures& tenures,
                              const Pedigree& own) {
  const Replacements records = all_records(archive, own.history);
  std::set<std::uint64_t> kin = kin_of(archive, records, own);
  kin.insert(own.history);
  std::vector<Lineage> found;
  for (const std::uint64_t history : kin) {
    const bool has_replaced = std::ranges::count(records, history, &Replacement::successor) > 0;
    if (tenures.has(history) && !has_replaced) continue;
    found.push_back(stand_in_for(history));
    try {
      // Clients know the history by that number.
      const auto folder = folder_of(archive, history);
      if (folder) found.push_back(Lineage::numbered(noted_generation(*folder)));
    } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): they then need a new URL.
    }
  }
  return found;
}

std::vector<std::uint64_t> successors(const Directory& archive, std::uint64_t history) {
  std::vector<std::uint64_t> found;
  for (const Replacement& record : records_of(archive, history)) {
    if (record.history == history) found.push_back(record.successor);
  }
  return found;
}

bool was_given_up(const Directory& archive, const Pedigree& later, std::uint64_t earlier) {
  const auto folder = folder_of(archive, later.history);
  if (folder && folder->contains(given_up_file)) return true;
  return std::ranges::any_of(all_records(archive, earlier), [&](const Replacement& record) {
    return record.history == later.history &&
           (record.successor == earlier || descends_from(later, record.successor));
  });
}

}  // namespace strake::earlier_takeovers
