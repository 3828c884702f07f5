#pragma once
#include <nlohmann/json_fwd.hpp>

#include "cluster/status.hpp"

namespace strake::server {

// The member that clients can use just now, if there is one.
[[nodiscard]] std::optional<cluster::Address> serving_primary(const cluster::Status& status);
// What an operator should know of, or act on.
[[nodiscard]] std::vector<std::string> problems_in(const cluster::Status& status);
// The form of `strake cluster status --json`, which docs/cluster.md describes.
[[nodiscard]] nlohmann::ordered_json to_json(const cluster::Status& status);

}  // namespace strake::server
