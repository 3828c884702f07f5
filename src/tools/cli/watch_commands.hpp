#pragma once
#include <cstdint>
#include <optional>

#include "cli/client_commands.hpp"

// The commands for seeing why someone is waiting, and for ending the cause.
namespace strake::cli {

void status(const Target& target, bool as_json);
// Without a count, until it is interrupted. It outlasts restarts of the server.
void top(const Target& target, double interval_seconds, std::optional<unsigned> count);
void end(const Target& target, std::uint64_t session, std::optional<std::uint64_t> snapshot);

}  // namespace strake::cli
