#pragma once
#include "folder/member_file.hpp"

// A member that is alone serves only on an operator's word, since it cannot tell its folder from an
// old copy of it. `cluster init` and `cluster force` give that word ahead, for the next start, and
// a clean stop passes it on. It is kept in this machine's shared memory and never in the folder, so
// no disk can bring it back.
namespace strake {

// Throws DiskError. `folder` says which user is to have it.
void grant_first_start(const Directory& folder, const MemberFile& member, CommitNumber newest);
// If it was granted, ends that, and gives the commit with which the log must end.
[[nodiscard]] std::optional<CommitNumber> take_first_start(const MemberFile& member);

}  // namespace strake
