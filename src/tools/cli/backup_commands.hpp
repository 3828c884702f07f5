#pragma once
#include <optional>
#include <string>

#include "backup/restore.hpp"
#include "cli/client_commands.hpp"

// The commands that copy a whole database, or check a copy.
namespace strake::cli {

void take_backup(const Target& target, const std::string& destination, bool from_standby);
void restore(backup::RestoreOptions options, const std::optional<std::string>& until);
void verify(const std::string& path);
void list_losses(const Target& target, bool erase);
void put_losses_back(const Target& target);
void dump(const Target& target, const std::optional<std::string>& revision, bool from_standby);
void load(const std::string& path, const std::string& folder);

}  // namespace strake::cli
