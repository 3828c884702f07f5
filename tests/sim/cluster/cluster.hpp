#pragma once
#include "sim/cluster/node.hpp"
#include "sim/cluster/referee.hpp"
#include "sim/cluster/register.hpp"
#include "sim/cluster/wires.hpp"
#include "sim/world.hpp"

namespace strake::sim {

// Three production servers named a, b and c, and the register, in place of a world's one server.
// At first `a` has an empty database and is in sync alone, and the others have empty disks.
class Cluster {
 public:
  // Two members' clocks differ in rate by up to `drift_ppm` millionths.
  Cluster(World& world, cluster::Settings member_settings, std::int64_t drift_ppm = 0);
  Cluster(const Cluster&) = delete;
  Cluster& operator=(const Cluster&) = delete;
  ~Cluster();

  [[nodiscard]] Node& node(const cluster::Name& name);
  // The one that serves, if just one believes so.
  [[nodiscard]] Node* primary();
  // Whether one serves, and all are in sync with it.
  [[nodiscard]] bool whole();
  // Whether they have the same pages, once they are at the same commit. All stores must be open.
  [[nodiscard]] bool converges(Duration limit);
  // As `strake cluster force` does, to a stopped member.
  void force(Node& survivor);

  Scheduler& scheduler;
  ServerOptions options;  // Both are for the next start.
  cluster::Settings settings;
  SimRegister the_register{scheduler};
  Wires wires;
  Referee referee{scheduler, options.core.read_lease};
  std::deque<Node> nodes;
  // Whether a client can connect to a member, if not always.
  std::function<bool(const std::string& client, const Node&)> reaches;
  Duration slowest_recovery = 1us;  // As for a large database, beyond its disk operations.
  Duration slowest_route = 100us;   // For clients that are added from now on.

 private:
  void found(Node& founder);
  void add_routes(Workstation& station);

  World& world_;
  std::deque<Route> routes_;
};

}  // namespace strake::sim
