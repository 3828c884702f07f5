#pragma once
#include "cli/client_commands.hpp"

namespace strake::cli {

// `strake ls`. With `survey`, it first finds whose the pages of earlier formats are.
void list_sizes(const Target& target, bool json, bool survey);

}  // namespace strake::cli
