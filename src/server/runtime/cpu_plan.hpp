#pragma once
#include "net/threads.hpp"

namespace strake::server {

// Which CPUs the busy threads keep to. Left to the kernel, they wake on each other's CPUs and wait
// there for milliseconds while others idle. An empty list is any CPU.
struct CpuPlan {
  explicit CpuPlan(const net::Cpus& usable) : CpuPlan(usable, usable.size()) {}
  // With a `share` of fewer CPUs than it may run on, it has threads for that many, and none keeps
  // to a CPU.
  CpuPlan(const net::Cpus& usable, std::size_t share);

  std::vector<net::Cpus> network;  // For each network thread.
  net::Cpus core;
  net::Cpus store;  // For the log, its index and the cleaners together.
};

}  // namespace strake::server
