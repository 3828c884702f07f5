#pragma once
#include "cli/client_commands.hpp"

namespace strake::cli {

void list_revisions(const Target& target, bool json);
void create_revision(const Target& target, const std::string& name);
void drop_revision(const Target& target, const std::string& name);
void list_changes(const Target& target, const std::string& from, const std::string& to);

}  // namespace strake::cli
