#pragma once
#include "bench/run/stage.hpp"

namespace strake::bench {

// Runs this machine's part of a workload and audits it, with progress on standard error. Returns
// counts for add_counts() and summarize(). It forks, so call it before any thread has started.
[[nodiscard]] Json drive(const Workload& workload, const Placement& placement);

}  // namespace strake::bench
