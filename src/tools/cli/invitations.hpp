#pragma once
#include "runtime/cluster/invitation.hpp"

namespace strake::cli {

void print_invitation(const std::filesystem::path& member_folder);
// From `given`, or from a line of standard input if that is "-". Throws Misuse.
[[nodiscard]] server::Invitation read_invitation(const std::optional<std::string>& given);

}  // namespace strake::cli
