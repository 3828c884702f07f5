#pragma once
#include <optional>
#include <string>
#include <vector>

#include "cli/client_commands.hpp"

// The commands for seeing who changed what.
namespace strake::cli {

struct HistoryArguments {
  std::string name;
  std::optional<std::string> index;  // The name is then a key of this index.
  bool by_id = false;                // The name is then an object's id.
  std::string before;
  std::size_t most = 0;  // Zero is no limit.
  bool as_json = false;
};

void history(const Target& target, const HistoryArguments& arguments);

struct CommitsArguments {
  std::string after;
  std::vector<std::string> files;  // By name.
};

// Prints a line of JSON for each entry.
void commits(const Target& target, const CommitsArguments& arguments);

}  // namespace strake::cli
