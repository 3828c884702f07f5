#pragma once
#include <functional>

#include "folder/folder.hpp"
#include "runtime/archive_gate.hpp"
#include "store/store.hpp"

// Takes changes of the accounts to the archive.
namespace strake::server {

// Is told why the archive lacks a change.
using OnUnarchived = std::function<void(const std::string& why)>;

// For a command that opens the store, so that it lets no log go that the archive lacks.
[[nodiscard]] StoreOptions with_log_kept_for_archive(const Folder& folder, StoreOptions options);
// For such a command, once its change is durable: archives the log as a server would. If the
// archive's disk has stopped answering, it tells `on_unarchived` and then waits for that disk.
void catch_up_archive(const Folder& folder, Store& store, const OnUnarchived& on_unarchived);
// For a server, once the change is durable. Returns why the archive lacks it, if it does.
[[nodiscard]] std::optional<std::string> await_archive(ArchiveGate& gate, const Folder& folder,
                                                       std::uint64_t revision);

}  // namespace strake::server
