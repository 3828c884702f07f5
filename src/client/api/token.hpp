#pragma once
#include <string>
#include <string_view>

#include "protocol/requests.hpp"

// The text of a shared snapshot: "view1-", then in hexadecimal its name and a CRC-32 of that.
namespace strake::api {

[[nodiscard]] std::string to_token(const protocol::SnapshotName& name);
// Ignores white space around it. Throws Misuse.
[[nodiscard]] protocol::SnapshotName parse_token(std::string_view token);

}  // namespace strake::api
