#pragma once
#include <vector>

#include "bench/work/workload.hpp"

// In `review`, one client in 500 goes silent every four seconds, as a laptop does when its lid is
// closed. Each takes its turn. The other profiles have no naps.
namespace strake::bench {

struct Nap {
  Duration from{};
  Duration until{};
};

// In order of time. All are over by the end of the run.
[[nodiscard]] std::vector<Nap> naps_of(const Workload& workload, ClientNumber client);

// Whether a transaction that is due then may have to wait for a client that has just gone silent.
// The product promises that this is over within a second.
[[nodiscard]] bool is_near_a_nap(const Workload& workload, Duration due);

}  // namespace strake::bench
