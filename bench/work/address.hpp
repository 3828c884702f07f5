#pragma once
#include <string>

namespace strake::bench {

// A URL taken apart around its HOST:PORT.
struct Address {
  std::string before, host, port, after;

  // Throws std::runtime_error, without repeating a URL that may hold a secret.
  [[nodiscard]] static Address in(const std::string& url);
};

}  // namespace strake::bench
