#pragma once
#include <optional>

#include "cluster/register.hpp"
#include "folder/folder.hpp"

namespace strake {

inline constexpr unsigned full_cluster = 3;  // Members.

// A member of a cluster listens on a run of ports, in this order. It is known by the first.
enum class Port : std::uint8_t { clients, members, etcd_clients, etcd_peers };
inline constexpr unsigned ports_of_a_member = 4;

// Throws Misuse unless the whole run of ports exists.
[[nodiscard]] net::Address port_of(const net::Address& first, Port port);
[[nodiscard]] net::Address port_of(const cluster::Address& member, Port port);
[[nodiscard]] std::vector<net::Address> ports_of(const std::vector<cluster::Address>& members,
                                                 Port port);
// The member that is called server-`number`.
[[nodiscard]] cluster::Address member_at(unsigned number, const net::Address& first);
[[nodiscard]] unsigned number_of(const cluster::Address& member);
// What to listen on, to be reached at `address`. A host's own name often resolves to its loopback
// address, so for a name this is every interface.
[[nodiscard]] net::Address listening_for(const net::Address& address);

// What a folder knows of its cluster. Calls throw DiskError, or Corrupt for a damaged file.
struct Membership {
  // Random, and drawn again when a cluster is founded anew. Members of two clusters cannot talk.
  std::string cluster;
  // Nothing in the top folder of a cluster on one machine, which holds only keys and accounts.
  std::optional<cluster::Address> self;
  // As last read from the register.
  std::vector<cluster::Address> members;
  // Whether `strake serve` runs this member's etcd.
  bool runs_etcd = true;

  // Nothing for a single server's folder.
  [[nodiscard]] static std::optional<Membership> of(const std::filesystem::path& folder);
  // Throws WrongFolder for that.
  [[nodiscard]] static Membership required_of(const std::filesystem::path& folder);
  void save(const std::filesystem::path& folder) const;

  // As `self`. Throws WrongFolder if there is none.
  [[nodiscard]] const cluster::Address& member() const;
  // Proves a member to the others, and is the root of etcd's certificates.
  [[nodiscard]] std::string secret(const Keys& keys) const;
};

// For a command that would make one member's store differ from the others'. Throws WrongFolder.
void require_single_server(const std::filesystem::path& folder);

}  // namespace strake
