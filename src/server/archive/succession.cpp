#include "archive/succession.hpp"

#include <set>

#include <fmt/core.h>

#include "archive/earlier_takeovers.hpp"
#include "store/recovery/ownership.hpp"

namespace strake {
namespace {

// Empty. Servers share its lock, and a takeover has that alone.
constexpr const char* attendance_file = ".serving";

bool has_tenure(const Tenures& tenures, const Pedigree& own) {
  return tenures.find(own.history, own.lineage.generation).has_value();
}

// How far the history has gone is for timeline.hpp to compare.
void judge_by_tenures(const Directory& archive, const Tenures& tenures, const Pedigree& own) {
  std::vector<Tenure> witnesses = tenures.holders();
  if (!has_tenure(tenures, own)) {
    std::ranges::copy(earlier_takeovers::tenures_against(archive, tenures, own),
                      std::back_inserter(witnesses));
  }
  const CopyState folder{.lineage = own.lineage, .history = own.history};
  for (const Tenure& tenure : witnesses) {
    if (judge_copy(folder, {tenure.lineage, {tenure.history}}) != Currency::current) {
      throw Superseded(archive, own.history, tenure.history);
    }
  }
}

// The histories whose servers a takeover by the folder would stop.
std::set<std::uint64_t> rivals_of(const Directory& archive, const Tenures& tenures,
                                  const Pedigree& own) {
  std::set<std::uint64_t> rivals;
  for (const Tenure& holder : tenures.holders()) {
    if (holder.history != own.history || holder.lineage.generation != own.lineage.generation) {
      rivals.insert(holder.history);
    }
  }
  for (const Tenure& ended : tenures.ended()) rivals.insert(ended.history);
  if (!tenures.all().empty()) return rivals;
  const std::vector<std::uint64_t> earlier = earlier_takeovers::live_histories(archive, own);
  rivals.insert(earlier.begin(), earlier.end());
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
bool is_attended(const Directory& folder) {
  const auto is_held = [&](const std::string& name, auto test) {
    try {
      return std::invoke(test, PrivateFile(folder, name, O_RDONLY));
    } catch (const DiskError&) {
      return false;  // The file may be missing, or its file system may have no locks.
    }
  };
  return is_held(attendance_file, &PrivateFile::shared_elsewhere) ||
         is_held(end_name_in(folder), &PrivateFile::locked_elsewhere);
}

// While the result lives, the history cannot begin to be attended, nor be replaced by a third.
std::optional<PrivateFile> shut_out(const Directory& archive, std::uint64_t history) {
  const auto folder = archive.find_child(history_folder_name(history));
  if (!folder) return std::nullopt;
  std::optional<PrivateFile> lock;
  try {
    lock.emplace(*folder, attendance_file, O_RDWR | O_CREAT);
  } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): it may have been made read-only.
  }
  const bool locked = !lock || lock->try_lock();
  if (is_attended(*folder)) report_attended(archive, history);
  if (!locked) throw DiskError(fmt::format("{} is being taken over", archive.path().string()));
  return lock;
}

void replace_rivals(const Directory& archive, const std::set<std::uint64_t>& rivals,
                    const Pedigree& own) {
  std::vector<std::optional<PrivateFile>> locks;
  locks.reserve(rivals.size());
  for (const std::uint64_t history : rivals) locks.push_back(shut_out(archive, history));
  const Tenures tenures(archive, own.history, own.origin);  // Another may have been quicker.
  judge_by_tenures(archive, tenures, own);
  try {
    std::ignore = archive.make_child(history_folder_name(own.history));
  } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): the archiver reports it.
  }
  tenures.write({own.history, own.lineage});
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
    : Error(fmt::format("the archive in {} shows that the database went on {}",
                        archive.path().string(),
                        successor == history ? "in another folder"
                                             : "as history " + history_folder_name(successor))),
      folder_(std::make_shared<const std::filesystem::path>(archive.path() /
                                                            history_folder_name(history))) {}

void require_live(const Directory& archive, const Pedigree& own) {
  judge_by_tenures(archive, Tenures(archive, own.history, own.origin), own);
}

void take_archive_over(const Directory& archive, const Pedigree& own) {
  const Tenures tenures(archive, own.history, own.origin);
  judge_by_tenures(archive, tenures, own);
  const auto made = tenures.find(own.history, own.lineage.generation);
  if (const auto rivals = rivals_of(archive, tenures, own); !made && !rivals.empty()) {
    try {
      return replace_rivals(archive, rivals, own);
    } catch (const CopiedFolder&) {
      // Another member of this generation may have taken the archive since, and be attending it.
      if (!has_tenure(Tenures(archive, own.history, own.origin), own)) throw;
      return;
    }
  }
  const bool lacks_list = made && made->lineage.replaced.size() < own.lineage.replaced.size();
  try {
    if (made ? lacks_list : archive.contains(history_folder_name(own.history))) {
      tenures.write({own.history, own.lineage});
    }
  } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): it replaces nobody.
  }
}

PrivateFile attend(const Directory& folder) {
  PrivateFile file(folder, attendance_file, O_RDONLY | O_CREAT);
  file.share_lock();
  return file;
}

void require_unattended(const Directory& archive, std::string_view origin) {
  for (const Tenure& holder : Tenures(archive, 0, origin).holders()) {
    const auto folder = archive.find_child(history_folder_name(holder.history));
    if (folder && is_attended(*folder)) report_attended(archive, holder.history);
  }
}

std::vector<Lineage> lineages_in(const Directory& archive, const Pedigree& own) {
  const Tenures tenures(archive, own.history, own.origin);
  std::vector<Lineage> found = earlier_takeovers::lineages(archive, tenures, own);
  std::ranges::transform(tenures.holders(), std::back_inserter(found), &Tenure::lineage);
  return found;
}

std::vector<std::uint64_t> successors_of(const Directory& archive, std::uint64_t history,
                                         std::string_view origin) {
  const Tenures tenures(archive, history, origin);
  std::set<std::uint64_t> found;
  for (const Tenure& tenure : tenures.all()) {
    if (tenures.follows(tenure.history, history)) found.insert(tenure.history);
  }
  if (!tenures.has(history)) {
    std::ranges::copy(earlier_takeovers::successors(archive, history),
                      std::inserter(found, found.end()));
  }
  return {found.begin(), found.end()};
}

}  // namespace strake
