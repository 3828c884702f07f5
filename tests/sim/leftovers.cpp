#include "sim/leftovers.hpp"

#include <nlohmann/json.hpp>

namespace strake::sim {
namespace {

std::string kept(const nlohmann::json& status) {
  std::string found;
  if (status.at("sessions").size() != 1) found += " sessions=" + status["sessions"].dump();
  for (const char* list : {"lock_waits", "snapshots", "claims"}) {
    if (!status.at(list).empty()) found += fmt::format(" {}={}", list, status[list].dump());
  }
  for (const char* count :
       {"open_transactions", "locked_granules", "tracked_runs", "held_ranges", "watches"}) {
    const nlohmann::json& value = status.at("counters").at(count);
    if (value != 0) found += fmt::format(" {}={}", count, value.dump());
  }
  return found;
}

}  // namespace

std::string leftovers(Scheduler& scheduler, Database& last) {
  const Duration deadline = scheduler.now() + 10s;
  while (true) {
    std::string found = kept(nlohmann::json::parse(last.status_json()));
    if (found.empty() || scheduler.now() >= deadline) return found;
    scheduler.sleep(1s);
  }
}

}  // namespace strake::sim
