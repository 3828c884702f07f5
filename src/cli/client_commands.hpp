#pragma once
#include <string>

// The commands that talk to a server, through the public library.
namespace strake::cli {

struct Target {
  std::string url;
  double timeout_seconds = 10;
};

void put(const Target& target, const std::string& name, const std::string& path);
void get(const Target& target, const std::string& name);
void outcome(const Target& target, const std::string& id);
void status(const Target& target, bool as_json);

}  // namespace strake::cli
