#pragma once
#include "folder/membership.hpp"
#include "runtime/cluster/greeting.hpp"
#include "runtime/vitals.hpp"

namespace strake::server {

// The part of a command that waits for the disk: it checks the account, and deals with
// credentials and backups. Unless the answer is a failure, the caller does the rest.
[[nodiscard]] Answer attend_to(const Greeting& greeting, const Folder& folder,
                               const Membership& membership, Vitals& vitals);

}  // namespace strake::server
