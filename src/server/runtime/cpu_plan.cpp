#include "runtime/cpu_plan.hpp"

#include <algorithm>
#include <fstream>

#include "runtime/cgroup.hpp"

namespace strake::server {
namespace {

constexpr std::size_t most_workers = 32;

}  // namespace

std::size_t cpu_quota(const std::filesystem::path& root) {
  std::size_t least = SIZE_MAX;
  for (const auto& folder : cgroup_folders("cpu", root)) {
    std::int64_t quota = 0;  // "max" or -1 if there is none.
    std::int64_t period = 0;
    if (!(std::ifstream(folder / "cpu.max") >> quota >> period)) {
      std::ifstream(folder / "cpu.cfs_quota_us") >> quota;
      std::ifstream(folder / "cpu.cfs_period_us") >> period;
    }
    if (quota > 0 && period > 0)
      least = std::min<std::size_t>(least, (quota + period - 1) / period);
  }
  return least;
}

std::size_t plan_workers(std::size_t cpus, std::size_t quota) {
  return std::clamp<std::size_t>(std::min(cpus, quota), 1, most_workers);
}

}  // namespace strake::server
