#pragma once
#include "cli/client_commands.hpp"

namespace strake::cli {

// Lists every account's, with all that each covers.
void list_check_outs(const Target& target, bool ended);
void break_check_out(const Target& target, std::uint64_t number, bool forget);
void purge_check_out(const Target& target, std::uint64_t number);

}  // namespace strake::cli
