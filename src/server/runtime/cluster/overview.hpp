#pragma once
#include <nlohmann/json_fwd.hpp>

#include "runtime/cluster/greeting.hpp"

namespace strake::server {

// Begins a problem that any member but the cloned one may find.
inline constexpr std::string_view clone_problem = "a second machine runs a copy of the folder of ";

// The member that clients can use just now, if there is one.
[[nodiscard]] std::optional<cluster::Address> serving_primary(const cluster::Status& status);
// Whether a primary serves on without a quorum in etcd, and a new founding would need `vouch`.
[[nodiscard]] bool has_lost_etcd(const cluster::Status& status);
// Why there is none.
[[nodiscard]] std::string obstacle_in(const cluster::Status& status);
// Whichever machine is lost, the other two must reach each other to second a takeover and to vote
// in etcd, and clients must reach one of them. `working` gives the ports that a member reaches.
void add_broken_links(
    cluster::Status& status,
    const std::function<std::vector<Reach::Target>(const cluster::Name&)>& working);
// Likewise for members that refuse this one for its release.
void add_other_versions(cluster::Status& status, cluster::Names members);
// What an operator should know of, or act on.
[[nodiscard]] std::vector<std::string> problems_in(const cluster::Status& status);
// Likewise from several members, of which the best informed is first.
[[nodiscard]] std::vector<std::string> problems_in(const std::vector<Overview>& overviews);
// The members that the first of these hears, but that gave none.
[[nodiscard]] std::vector<cluster::Name> unanswered_in(const std::vector<Overview>& overviews);
// The form of `strake cluster status --json`, which docs/cluster.md describes.
[[nodiscard]] nlohmann::ordered_json to_json(const cluster::Status& status);

}  // namespace strake::server
