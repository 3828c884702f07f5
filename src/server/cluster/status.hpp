#pragma once
#include <optional>
#include <string_view>

#include "base/time.hpp"
#include "cluster/register.hpp"

namespace strake::cluster {

enum class Role : std::uint8_t {
  unknown,     // Not heard from lately.
  recovering,  // Its store is being closed or opened.
  empty,       // It has no usable store, and waits for a copy.
  copying,
  standby,
  candidate,  // It is taking over, and has not begun to lead yet.
  opening,    // It leads, and will serve once its standbys have answered and old leases have ended.
  primary,
  leaving,  // It has stopped serving, and hands over once its clients' leases have ended.
};

// Why a member is out of the in-sync set, or soon will be.
enum class Trouble : std::uint8_t {
  none,
  silent,
  no_store,
  behind,
  disk_slow,
  disk_frozen,
  disk_full,
  other_history,
  diverged,
  not_a_member,
  slow,
  unsteady,
  log_damaged,
  no_voter,
  unreachable,  // By clients. It stays in sync.
  disk_failed,
  gets_no_log,
};

[[nodiscard]] std::string_view describe(Role role);
// A clause for an operator, such as "its disk is full".
[[nodiscard]] std::string_view describe(Trouble trouble);

struct MemberStatus {
  Address address;
  Role role = Role::unknown;
  bool in_sync = false;
  Trouble trouble = Trouble::none;
  std::uint64_t lag_bytes = 0;     // Of log that the primary has forced and it has not.
  std::uint64_t copied_bytes = 0;  // While it is copying.
  CommitNumber commit = 0;         // The newest in its log, when it was last heard.
  LogRank rank;                    // Of that log.
  bool checks_copy = false;        // As in Report.
  bool votes = false;              // It has a running voter in the newest etcd.
  bool lacks_archive = false;      // As in Report.
  std::string doubt;               // As in Membership.
  std::string release;             // Empty unless it has been heard lately.
};

// The cluster as one member sees it. The primary knows best.
struct Status {
  Role role = Role::recovering;
  Term term;
  std::optional<Address> primary;  // If one has been heard from lately, or this member leads.
  Name heir;                       // To whom that is about to hand over, if anyone.
  bool register_answers = false;
  Voter voter;  // This member's.
  // Whether service would go on unaided if any one machine were lost now.
  bool can_lose_one = false;
  // Why nobody serves, and which command would help. It completes "the cluster is waiting for".
  std::string waiting_for;
  std::vector<MemberStatus> members;
  std::vector<std::string> other_problems;  // Which the host finds, such as broken links.
  Names of_other_versions;  // These run, but speak another version of the members' protocol.
};

}  // namespace strake::cluster
