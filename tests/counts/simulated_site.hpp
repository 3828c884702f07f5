#pragma once
#include "sim/world.hpp"

namespace strake::bench {

// While one exists, the benchmark's programs run in a simulated world: this program has its own
// Database::connect and Relay, in place of those that use sockets. Use them from one thread.
class SimulatedSite {
 public:
  // A URL here is just a round trip, in nanoseconds.
  static constexpr const char* url = "200000";

  SimulatedSite();
  SimulatedSite(const SimulatedSite&) = delete;
  SimulatedSite& operator=(const SimulatedSite&) = delete;
  ~SimulatedSite();

  sim::World world;
};

}  // namespace strake::bench
