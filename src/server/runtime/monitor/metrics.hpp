#pragma once
#include <string>

#include <nlohmann/json_fwd.hpp>

namespace strake::server {

// The server's status in Prometheus's text format. No name or label comes from a user.
[[nodiscard]] std::string prometheus_text(const nlohmann::json& status);

}  // namespace strake::server
