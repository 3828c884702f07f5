#pragma once
#include "folder/member_file.hpp"

// A member that is alone serves only on an operator's word, since it cannot tell its folder from an
// old copy of it. `cluster init` and `cluster force` give that word ahead, for the next start.
// It is kept in this machine's shared memory and never in the folder, so
// no disk can bring it back. It lapses, since a start on another machine cannot use it up.
// The folder notes where it is outstanding, so that no copy serves first.
namespace strake {

// What the log must end with.
struct FirstStart {
  CommitNumber commit = 0;
  std::uint64_t accounts_revision = 0;

  bool operator==(const FirstStart&) const = default;
};

// Throws DiskError. `folder` says which user is to have it.
void grant_first_start(const Directory& folder, const MemberFile& member, FirstStart start);
// If it was granted, ends that.
[[nodiscard]] std::optional<FirstStart> take_first_start(const Directory& folder,
                                                         const MemberFile& member);
// After that: for how long another machine may still have the grant.
[[nodiscard]] Duration first_start_outstanding(const Directory& folder, const MemberFile& member);

}  // namespace strake
