#pragma once
#include "cli/cluster_contact.hpp"

// The commands for a cluster on separate machines. See local_cluster.hpp for one on this machine.
namespace strake::cli {

void cluster_status(const Contact& contact, bool as_json);
// To the best standby, if `successor` is empty.
void switch_over(const Contact& contact, const std::string& successor);

// Makes the folder's database, or a new one, the first member of a cluster.
void init_cluster(const std::filesystem::path& folder, const net::Address& address);
// Makes the folder a new member's, in the place of `replaced` unless that is empty.
void join_cluster(const Contact& contact, const std::filesystem::path& folder,
                  const net::Address& address, const std::string& replaced);
// Has a stopped member go on alone, with a new history.
void force_cluster(const std::filesystem::path& folder);

// Exchanges accounts with the running members, if the folder is a cluster's.
void share_accounts(const Folder& folder);
// Tells all members of a backup, if the URL is a cluster's.
void share_backup(const Target& target, CommitNumber commit);

// The register of a cluster in which `first` alone holds the database on `disk`.
[[nodiscard]] cluster::Configuration first_configuration(Disk& disk, const cluster::Address& first);
// Throws CannotListen unless a member could listen there.
void require_free_ports(const cluster::Address& member, const char* flag);

}  // namespace strake::cli
