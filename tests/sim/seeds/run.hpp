#pragma once
#include "history/checker.hpp"
#include "sim/scheduler.hpp"

namespace strake::sim {

// Runs a random workload under random faults, mends them, demands progress, audits the database
// and checks the history. The same seed always does the same, whether or not it is traced.
[[nodiscard]] history::Report run_seed(std::uint64_t seed, Tracer tracer = {},
                                       bool archiving = false);
// The same for a cluster of three, of which one disk at a time may be old or empty.
[[nodiscard]] history::Report run_cluster_seed(std::uint64_t seed, Tracer tracer = {},
                                               bool archiving = false);

}  // namespace strake::sim
