#pragma once
#include <string>

#include <nlohmann/json_fwd.hpp>

namespace strake::cli {

// Lays the server's status out for a terminal, with at most `rows` of each list. With an earlier
// status, counts become rates and times cover only the seconds since.
[[nodiscard]] std::string status_text(const nlohmann::ordered_json& status, std::size_t rows,
                                      const nlohmann::ordered_json* earlier = nullptr,
                                      double seconds = 0);
// Likewise for the JSON of `strake cluster status`.
[[nodiscard]] std::string cluster_text(const nlohmann::ordered_json& status);

}  // namespace strake::cli
