#pragma once
#include <optional>

#include "cli/client_commands.hpp"

namespace strake::cli {

struct ChangesWanted {
  std::string from;
  std::optional<std::string> to;  // Otherwise the present.
  // At most one of these. Otherwise all objects.
  std::optional<std::string> file;
  std::optional<std::string> index;
  bool names = false;
};

void list_revisions(const Target& target, bool json);
void create_revision(const Target& target, const std::string& name,
                     std::optional<std::uint64_t> expires_after_seconds);
void drop_revision(const Target& target, const std::string& name);
void list_changes(const Target& target, const ChangesWanted& wanted);
void revert(const Target& target, const std::string& file, const std::string& revision,
            bool in_parts);

}  // namespace strake::cli
