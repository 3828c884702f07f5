#pragma once
#include <chrono>
#include <memory>
#include <optional>
#include <string>

namespace strake::client {
class Client;
}

// The commands that talk to a server, through the public library.
namespace strake::cli {

struct Target {
  std::string url;
  double timeout_seconds = 10;
};

// Throws Misuse if it has none.
[[nodiscard]] const std::string& url_of(const Target& target);
[[nodiscard]] std::chrono::milliseconds timeout_of(const Target& target);

// For the commands that work beneath the public library.
[[nodiscard]] std::shared_ptr<client::Client> open_client(const Target& target, std::string label);

void put(const Target& target, const std::string& name, const std::string& path);
void get(const Target& target, const std::string& name, const std::optional<std::string>& revision);
void outcome(const Target& target, const std::string& id);

}  // namespace strake::cli
