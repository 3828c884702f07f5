#include "bench/library/workstation.hpp"

#include <nlohmann/json.hpp>

namespace strake::bench {

std::optional<CpuUse> strake_cpu_use(const std::string& url) {
  try {
    Database database = Database::connect(url, {.timeout = std::chrono::seconds(2)});
    const auto status = nlohmann::json::parse(database.status_json());
    if (!status.contains("cpu_seconds")) return std::nullopt;
    return CpuUse{status["cpu_seconds"], database.new_transaction_id().epoch};
  } catch (const Error&) {
    return std::nullopt;
  }
}

}  // namespace strake::bench
