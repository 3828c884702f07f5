#pragma once
#include <optional>
#include <string>
#include <vector>

#include "cli/client_commands.hpp"

// `strake grant`, `ungrant`, `grants` and `group`. They need an administrator's URL.
namespace strake::cli {

// As the command line has it. It names a file or an index, and not both.
struct NamedGrant {
  std::string who;
  std::string right;
  std::optional<std::string> file;
  std::optional<std::string> index;
};

void grant(const Target& target, const NamedGrant& named);
void ungrant(const Target& target, const NamedGrant& named);
// With `who`, only that group's grants, or that account's and those of its groups.
void list_grants(const Target& target, const std::optional<std::string>& who, bool json);

void add_to_group(const Target& target, const std::string& group,
                  std::vector<std::string> accounts);
void remove_from_group(const Target& target, const std::string& group,
                       std::vector<std::string> accounts);
void drop_group(const Target& target, const std::string& group);
void list_groups(const Target& target, bool json);

}  // namespace strake::cli
