#pragma once
#include <strake/database.hpp>

#include "engine/client.hpp"
#include "sim/link.hpp"
#include "sim/server.hpp"

namespace strake::sim {

// A server and any number of workstations. Destroy every Database before it.
class World {
 public:
  // Two machines' clocks differ in rate by up to `drift_ppm` millionths.
  World(std::uint64_t seed, ServerOptions options, std::int64_t drift_ppm = 0);
  World(const World&) = delete;
  World& operator=(const World&) = delete;
  ~World() { finish(); }

  [[nodiscard]] Scheduler& scheduler() { return scheduler_; }
  [[nodiscard]] Server& server() { return server_; }

  Workstation& add_workstation(std::string name);
  // Throws Unavailable.
  [[nodiscard]] Database connect(Workstation& station, client::Settings settings);
  // With `tell` the server sees its connection close, as when only the process dies.
  void kill(Workstation& station, bool tell);
  // Stops the server, thaws everything and waits for every task to end.
  void finish();

  std::function<void(Workstation&)> on_workstation;  // Is told of each new one.

 private:
  [[nodiscard]] std::int64_t any_drift();

  Scheduler scheduler_;
  std::int64_t drift_ppm_;
  Server server_;
  std::vector<std::unique_ptr<Workstation>> stations_;
};

}  // namespace strake::sim
