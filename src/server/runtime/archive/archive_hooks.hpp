#pragma once
#include <functional>

#include "runtime/archive/archive_choice.hpp"
#include "runtime/archive/archive_gate.hpp"
#include "store/store.hpp"

// Takes to the archive what was done without an archiver.
namespace strake::server {

// Is told why the archive lacks a change.
using OnUnarchived = std::function<void(const std::string& why)>;

// For a server that is about to serve.
void mark_what_archive_lacks(ArchiveGate& gate, const ArchivePlace& archive, const Store& store,
                             ArchiveMarker::Helpers helpers = nullptr);
// Lets a restore from an archive or a copy that is no longer used know that commits follow. It
// comes before an archiver, which replaces the folder's only record of where that was.
void mark_left_archives(const ArchiveChoice& choice, const Store& store);

// For a command that opens the store, so that it lets no log go that the archive lacks.
[[nodiscard]] StoreOptions with_log_kept_for_archive(StoreOptions options);
// For such a command, before its change: lets a restore know, in case the command is killed.
void announce_change(const ArchiveChoice& choice, const Folder& folder, std::uint64_t history,
                     ArchiveMark mark);
// For such a command, once its change is durable: archives the log as a server would. If the
// archive's disk has stopped answering, it tells `on_unarchived` and then waits for that disk.
void catch_up_archive(const ArchiveChoice& choice, const Folder& folder, Store& store,
                      const OnUnarchived& on_unarchived);

}  // namespace strake::server
