#pragma once
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "engine/connection/link.hpp"

namespace strake::net {

// What a Client needs to reach the server that a URL names.
struct Dialed {
  std::string account;
  std::string secret;
  std::unique_ptr<client::Link> link;
  std::vector<std::string> addresses;
  std::optional<std::uint64_t> cluster;
};

// Does no I/O: the link connects when it is told to. Throws Misuse if `url` is not a Strake URL,
// with a message that never repeats the secret, or Unavailable if the process is at a limit.
[[nodiscard]] Dialed dial(std::string_view url);

}  // namespace strake::net
