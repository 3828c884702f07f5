#pragma once
#include "sim/cluster/node.hpp"
#include "sim/cluster/referee.hpp"
#include "sim/cluster/wires.hpp"
#include "sim/world.hpp"

namespace strake::sim {

// Three production servers named a, b and c, a spare named d, and their etcd, in place of a world's
// one server. At first `a` has an empty database, the others have empty disks, and none runs.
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
  // What each running member thinks, a line for each.
  [[nodiscard]] std::string describe();
  // Whether they have the same pages, once they are at the same commit. All stores must be open.
  [[nodiscard]] bool converges(Duration limit);

  // As the commands of these names do, to a stopped node. Each starts it, and waits to take effect.
  void init(Node& first);
  void join(Node& joiner, const cluster::Name& replaced = {});
  void force(Node& survivor);

  Scheduler& scheduler;
  ServerOptions options;  // Both are for the next start.
  cluster::Settings settings;
  std::uint64_t history = 1;
  Lineage lineage;
  Etcd etcd{scheduler};
  Wires wires;
  Referee referee{scheduler, options.core.read_lease};
  std::deque<Node> nodes;
  // Whether a client can connect to a member, if not always.
  std::function<bool(const std::string& client, const Node&)> reaches;
  Action after_power_cut;           // Of all machines at once.
  Duration slowest_recovery = 1us;  // As for a large database, beyond its disk operations.
  Duration slowest_route = 100us;   // For clients that are added from now on.

 private:
  [[nodiscard]] bool is_member(const Node& any) const;
  void add_routes(Workstation& station);

  World& world_;
  std::deque<Route> routes_;
};

}  // namespace strake::sim
