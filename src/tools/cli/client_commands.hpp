#pragma once
#include <chrono>
#include <memory>
#include <string>

namespace strake::client {
class Client;
}

// The commands that talk to a server, through the public library.
namespace strake::cli {

struct Target {
  std::string url;
  double timeout_seconds = 10;

  // Throws Misuse if there is none.
  [[nodiscard]] const std::string& required_url() const;
  [[nodiscard]] std::chrono::milliseconds timeout() const;
};

// For the commands that work beneath the public library.
[[nodiscard]] std::shared_ptr<client::Client> open_client(const Target& target, std::string label,
                                                          bool prefer_standby = false);

void put(const Target& target, const std::string& name, const std::string& path);
void get(const Target& target, const std::string& name);
void outcome(const Target& target, const std::string& id);

}  // namespace strake::cli
