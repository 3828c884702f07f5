#pragma once
#include <optional>

#include "accounts/accounts.hpp"
#include "cluster/membership.hpp"
#include "net/url.hpp"
#include "store/disk/directory.hpp"

namespace strake {

// A member of a cluster listens on a run of ports, in this order. It is known by the first.
enum class Port : std::uint8_t { clients, members, etcd_clients, etcd_peers };
inline constexpr unsigned ports_of_a_member = 4;

// Throws Misuse unless the whole run of ports exists.
[[nodiscard]] net::Address port_of(const net::Address& first, Port port);
[[nodiscard]] net::Address port_of(const cluster::Address& member, Port port);
// The member that is called server-`number`. Numbers rise, and none is given twice.
[[nodiscard]] cluster::Address member_at(unsigned number, const net::Address& first);
// Whether that could have made it.
[[nodiscard]] bool is_well_formed(const cluster::Address& member);
// Zero for any other name.
[[nodiscard]] unsigned number_of(std::string_view name);
[[nodiscard]] unsigned highest_number(const std::vector<cluster::Address>& members);
// What to listen on, to be reached at `address`. A host's own name often resolves to its loopback
// address, so for a name this is every interface, in each family that the machine has.
[[nodiscard]] net::Address listening_for(const net::Address& address);
// Likewise for etcd, which takes 0.0.0.0 for both families.
[[nodiscard]] net::Address etcd_listening_for(const net::Address& address);

// An account and its secret from before a restore, which only a client can tell the cluster. A copy
// from before that restore accepts no later secret.
struct OldLogin {
  std::string account;
  std::string secret;

  bool operator==(const OldLogin&) const = default;
};

// What a member's folder knows of its cluster. Calls throw DiskError, or Corrupt for a damaged
// file.
struct MemberFile {
  static constexpr const char* name = "member";
  static constexpr std::size_t most_old_logins = 8;  // The file must fit in a block.

  std::string cluster_id;        // Random, and drawn anew by `init` and `force`.
  std::uint64_t generation = 0;  // The cluster's. Its list is in lineage_file.
  cluster::Address self;         // The list of members lacks it once it has been replaced.
  cluster::Membership membership;
  std::vector<OldLogin> old_logins{};  // Formats before 6 have none.

  [[nodiscard]] static bool is_in(const Directory& folder);
  // Throws WrongFolder for a single server's folder.
  [[nodiscard]] static MemberFile read(const Directory& folder);
  // Only the cluster's id and members, from a spare copy, if that can be read.
  [[nodiscard]] static std::optional<MemberFile> directions_in(const Directory& folder);
  // Durably. Once the file exists, this needs no room.
  void write(const Directory& folder) const;
  // Makes the folder a single server's.
  static void remove(const Directory& folder);

  // Keeps a member from ever starting again, since one of them goes on as a single server.
  static void retire(const Directory& folder);
  // Undoes that, for a folder that begins another cluster.
  static void reinstate(const Directory& folder);
  // Throws WrongFolder if it was retired.
  static void require_active(const Directory& folder);
  // Throws Corrupt if it is a member's, and is known to lack what it once had.
  static void require_no_loss(const Directory& folder);

  // Proves a member to the others, and is the root of etcd's certificates.
  [[nodiscard]] std::string secret(const Keys& keys) const;
};

// Gives the URL the members' addresses.
[[nodiscard]] net::Url at_members(net::Url url, const cluster::Membership& membership);

}  // namespace strake
