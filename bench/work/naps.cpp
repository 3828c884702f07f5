#include "bench/work/naps.hpp"

#include <algorithm>

#include "bench/model/random.hpp"

namespace strake::bench {
namespace {

constexpr Duration first_nap = std::chrono::milliseconds(1500);
constexpr Duration between_naps = std::chrono::seconds(4);
constexpr std::uint32_t clients_per_nap = 500;

}  // namespace

std::vector<Nap> naps_of(const Workload& workload, ClientNumber client) {
  std::vector<Nap> naps;
  if (workload.profile != Profile::review) return naps;
  const std::uint32_t turns = std::min(workload.engineers, clients_per_nap);
  Random random{workload.seed, client, 'n'};
  for (Duration from = first_nap + client % turns * between_naps; from < workload.end();
       from += turns * between_naps) {
    // Even a lone client wakes before its next turn.
    const Duration length = std::min(from_seconds(2 + 6 * random.unit()), turns * between_naps / 2);
    naps.push_back({from, std::min(from + length, workload.end())});
  }
  return naps;
}

bool is_near_a_nap(const Workload& workload, Duration due) {
  constexpr Duration under_way = std::chrono::milliseconds(50);
  const Duration since = due + under_way - first_nap;
  return workload.profile == Profile::review && since >= Duration{} &&
         since % between_naps < under_way + std::chrono::seconds(1);
}

}  // namespace strake::bench
