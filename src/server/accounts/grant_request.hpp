#pragma once
#include <optional>

#include "store/accounts.hpp"

// What `strake grant`, `ungrant` and `group` ask of a server. Each request is safe to repeat.
namespace strake {

// The record that carries it out, or nothing if it would change nothing. Throws NotFound,
// AlreadyExists or Misuse.
[[nodiscard]] std::optional<AccountRecord> record_for(const NotedGrantChange& noted,
                                                      const Accounts& accounts);

}  // namespace strake
