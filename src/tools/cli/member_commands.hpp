#pragma once
#include "runtime/cluster/contact.hpp"

// The commands that make a folder a cluster member's, or a single server's again. Each gives what
// to tell the operator.
namespace strake::cli {

// Makes the folder's database, or a new one, the first member of a cluster.
std::string init_cluster(const std::filesystem::path& folder, const net::Address& address);
// Makes the folder a new member's, in the place of `replaced` unless that is empty.
std::string join_cluster(const server::Contact& contact, const std::filesystem::path& folder,
                         const net::Address& address, const std::string& replaced);
// Has a stopped member go on alone, with a new history. `url` leads to the other members if the
// folder no longer does.
std::string force_cluster(const std::filesystem::path& folder, bool anyway, const std::string& url);
// Stops a cluster for good, and leaves its primary's folder a single server's.
std::string dissolve_cluster(const std::filesystem::path& folder);

// Makes a folder with no store for `self`. It is `emptied` if that member once had one.
void furnish(const std::filesystem::path& folder, const server::Bootstrap& bootstrap,
             const cluster::Address& self, bool emptied);
// Throws CannotListen unless a member could listen there.
void require_free_ports(const net::Address& first, const char* flag);
// Throws whatever would keep a single server from starting on it, and migrates an earlier format.
void require_servable(const Folder& database);

}  // namespace strake::cli
