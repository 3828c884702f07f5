#pragma once
#include <functional>

#include "folder/folder.hpp"
#include "runtime/archive/archive_gate.hpp"
#include "store/store.hpp"

// Keeps a database to its archive, and takes changes of the accounts there.
namespace strake::server {

// Is told why the archive lacks a change.
using OnUnarchived = std::function<void(const std::string& why)>;

// For a server that is given an archive: tells commands and later starts of it.
void note_archive(const Folder& folder, const std::filesystem::path& archive,
                  std::uint64_t history);
// For a primary that is about to serve: tells another member's archive that it will lack what
// follows, unless that is the one `used`. It waits only for a moment.
void pass_archive_over(const std::filesystem::path& passed, const std::filesystem::path& used,
                       std::uint64_t history);
[[nodiscard]] bool surely_has_archive(const Folder& folder);
// The problem of a server that was not given the archive which its folder has.
[[nodiscard]] std::optional<std::string> lack_of_archive(ArchiveGate& gate, const Folder& folder);
// For a server that is about to serve. With none `named`, it is the folder's archive, if any.
void mark_what_archive_lacks(ArchiveGate& gate, const std::optional<std::filesystem::path>& named,
                             const Folder& folder, const Store& store);

// For a command that opens the store, so that it lets no log go that the archive lacks.
[[nodiscard]] StoreOptions with_log_kept_for_archive(const Folder& folder, StoreOptions options);
// For such a command, before its change: lets a restore know, in case the command is killed.
void announce_change(const Folder& folder, std::uint64_t history, ArchiveMark mark);
// For such a command, once its change is durable: archives the log as a server would. If the
// archive's disk has stopped answering, it tells `on_unarchived` and then waits for that disk.
void catch_up_archive(const Folder& folder, Store& store, const OnUnarchived& on_unarchived);
// For a server, once the change is durable. Returns why the archive lacks it, if it does.
[[nodiscard]] std::optional<std::string> await_archive(ArchiveGate& gate, const Folder& folder,
                                                       std::uint64_t revision);

}  // namespace strake::server
