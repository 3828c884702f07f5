#include "runtime/archive/archive_choice.hpp"

#include <fmt/core.h>

#include "archive/link.hpp"
#include "archive/state.hpp"
#include "folder/member_file.hpp"

namespace strake::server {
namespace {

bool is_blank(const ArchiveSetting& setting) { return setting.path.empty() && !setting.stopped; }

// The whole migration from formats before 6, whose log names no archive. It serves too for a server
// that died between reaching a new archive and logging it. Release 0.1 recorded nothing, so any
// archive may have had its files.
ArchiveSetting unlogged_setting(const std::optional<std::filesystem::path>& named,
                                const Folder& folder, std::uint64_t history) {
  const Directory& database = folder.directory();
  const ArchiveLink link = read_link(database);
  const ArchiveState state = ArchiveState::whatever_in(database);
  if (!link.archive.empty()) {
    const bool is_ancestors = state.history != 0 && state.history != history;
    return {.path = link.archive, .history = link.is_own && !is_ancestors ? history : 0};
  }
  // A member that never led cannot tell whether its cluster used that archive, so it asks.
  if (!named && MemberFile::is_in(database)) return {.path = link.unreached};
  const bool had_files =
      ArchiveState::is_in(database) ? state.identity.has_value() : folder.is_inherited();
  return {.path = named && had_files ? absolute(*named) : ""};
}

}  // namespace

ArchiveChoice::ArchiveChoice(const std::optional<std::filesystem::path>& named,
                             const Folder& folder, std::uint64_t history,
                             const std::optional<Accounts>& accounts)
    : history_(history),
      is_member_(MemberFile::is_in(folder.directory())),
      is_of_first_format_(folder.is_inherited()),
      named_(named ? std::optional(absolute(*named)) : std::nullopt),
      logged_(accounts && !is_blank(accounts->archive) ? accounts->archive
                                                       : unlogged_setting(named, folder, history)) {
  const ArchiveLink link = read_link(folder.directory());
  if (link.is_own && !link.archive.empty()) earlier_paths_.insert(link.archive);
}

ArchiveChoice::ArchiveChoice(const Folder& folder, std::uint64_t history,
                             const std::optional<Accounts>& accounts)
    : ArchiveChoice(std::nullopt, folder, history, accounts) {
  const ArchiveLink link = read_link(folder.directory());
  if (is_member_ && place() && link.is_own && !link.archive.empty()) named_ = link.archive;
}

void ArchiveChoice::learn(const std::optional<Accounts>& accounts) {
  if (!accounts || is_blank(accounts->archive)) return;
  const ArchiveSetting& next = accounts->archive;
  const MutexLock lock(mutex_);
  changed_ |= logged_.stopped != next.stopped ||
              (logged_.identity != 0 && logged_.history == history_ && logged_ != next);
  if (logged_.history == history_ && logged_ != next) earlier_paths_.insert(logged_.path);
  logged_ = next;
}

std::set<std::filesystem::path> ArchiveChoice::other_paths() const {
  const auto used = place();
  const MutexLock lock(mutex_);
  std::set<std::filesystem::path> paths = earlier_paths_;
  if (used && !used->is_new()) paths.insert(used->usual);
  std::erase_if(paths, [&](const auto& path) { return used && is_same_path(path, used->path); });
  return paths;
}

void ArchiveChoice::forget_earlier_paths() {
  const MutexLock lock(mutex_);
  earlier_paths_.clear();
}

bool ArchiveChoice::heeds_setting() const {
  if (!named_) return false;
  const bool is_logged = is_same_path(*named_, logged_.path);
  return logged_.stopped ? !is_logged && !changed_ : is_logged || !changed_;
}

std::optional<ArchivePlace> ArchiveChoice::place() const {
  const MutexLock lock(mutex_);
  if (heeds_setting()) {
    return logged_.stopped ? ArchivePlace{*named_}
                           : ArchivePlace{*named_, logged_.identity, logged_.path};
  }
  if (logged_.stopped || logged_.history != history_) return std::nullopt;
  return ArchivePlace{logged_.path, logged_.identity, logged_.path};
}

// Members may have it at different paths, so none of them moves it for the others.
ArchiveSetting ArchiveChoice::setting_with(std::uint64_t identity) const {
  const std::filesystem::path path = place().value_or(ArchivePlace{}).path;
  const MutexLock lock(mutex_);
  const bool stays = (is_member_ && logged_.identity == identity && logged_.history == history_) ||
                     is_same_path(path, logged_.path);
  return {identity, stays ? logged_.path : path.string(), history_};
}

std::optional<std::string> ArchiveChoice::problem() const {
  const bool has_place = place().has_value();
  const MutexLock lock(mutex_);
  if (named_ && !heeds_setting()) {
    return fmt::format(
        "the setting `archive` names {}, but the archive {}. Correct or remove that "
        "setting, and restart",
        named_->string(),
        logged_.stopped ? "has been stopped, until `strake archive set`"
                        : "has been set at " + logged_.path);
  }
  if (has_place || logged_.stopped || logged_.path.empty()) return std::nullopt;
  return fmt::format(
      "the server is running without its archive, so new commits are only on the database's disk. "
      "If this folder has replaced the one that archived in {0}, run `strake archive set DIR {0}`. "
      "If not, run `strake archive stop DIR`",
      logged_.path);
}

std::optional<std::string> ArchiveChoice::doubt() const {
  const MutexLock lock(mutex_);
  if (logged_.stopped) return std::nullopt;
  if (!is_blank(logged_)) return "this history has not been given its archive";
  if (!is_of_first_format_) return std::nullopt;
  return "release 0.1 did not record whether there is an archive, or where. If there is none, run "
         "`strake archive stop`";
}

std::optional<Accounts> accounts_if_any(const Folder& folder) {
  try {
    return folder.accounts();
  } catch (const Error&) {
    return std::nullopt;
  }
}

}  // namespace strake::server
