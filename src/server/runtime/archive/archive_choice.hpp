#pragma once
#include <set>

#include "archive/identity.hpp"
#include "base/mutex.hpp"
#include "folder/folder.hpp"

namespace strake::server {

// Which archive a process uses, and at what path. The log decides which, and the process's setting
// says only where this machine has it. Thread-safe, and no call but a constructor touches a disk.
//
// 1. A setting gives a database an archive only if it has none, and not the one that was stopped.
// 2. A new history knows its ancestor's archive, and uses it once a setting or a command says so.
// 3. Once the log has changed the archive under a process, its setting no longer counts.
class ArchiveChoice {
 public:
  ArchiveChoice(const std::optional<std::filesystem::path>& named, const Folder& folder,
                std::uint64_t history, const std::optional<Accounts>& accounts);
  // For a command, which goes by where the folder's server last found the archive.
  ArchiveChoice(const Folder& folder, std::uint64_t history,
                const std::optional<Accounts>& accounts);

  void learn(const std::optional<Accounts>& accounts);

  [[nodiscard]] std::optional<ArchivePlace> place() const;
  // Where else the database has had an archive.
  [[nodiscard]] std::set<std::filesystem::path> other_paths() const;
  void forget_earlier_paths();
  // What the log should say, once the archive at place() has shown this identity.
  [[nodiscard]] ArchiveSetting setting_with(std::uint64_t identity) const;
  // For an operator: why there is no archive, or why the setting does not count.
  [[nodiscard]] std::optional<std::string> problem() const;
  // For a change to the accounts, if there is no place(): why a restore may undo it, if it may.
  [[nodiscard]] std::optional<std::string> doubt() const;
  [[nodiscard]] std::uint64_t history() const { return history_; }

 private:
  [[nodiscard]] bool heeds_setting() const STRAKE_REQUIRES(mutex_);

  const std::uint64_t history_;
  const bool is_member_;
  const bool is_of_first_format_;  // That recorded no archive.
  mutable Mutex mutex_;
  std::optional<std::filesystem::path> named_ STRAKE_GUARDED_BY(mutex_);
  ArchiveSetting logged_ STRAKE_GUARDED_BY(mutex_);
  std::set<std::filesystem::path> earlier_paths_ STRAKE_GUARDED_BY(mutex_);
  bool changed_ STRAKE_GUARDED_BY(mutex_) = false;
};

// A member may have yet to copy the database, or to repair it.
[[nodiscard]] std::optional<Accounts> accounts_if_any(const Folder& folder);

}  // namespace strake::server
