#include "runtime/cpu_plan.hpp"

#include <algorithm>

namespace strake::server {
namespace {

constexpr std::size_t most_network_threads = 16;
// With fewer, the threads have to share.
constexpr std::size_t fewest_cpus_to_divide = 4;

}  // namespace

CpuPlan::CpuPlan(const net::Cpus& usable, std::size_t share) {
  if (share < fewest_cpus_to_divide) {
    network.resize(share == 1 ? 1 : 2);
    return;
  }
  network.resize(std::min(share * 5 / 8, most_network_threads));
  if (share < usable.size()) return;
  auto next = usable.begin();
  core = {*next++};
  for (net::Cpus& thread : network) thread = {*next++};
  store = {next, usable.end()};
}

}  // namespace strake::server
