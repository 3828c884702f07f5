#include "sim/world.hpp"

#include "api/open.hpp"
#include "base/check.hpp"

namespace strake::sim {

World::World(std::uint64_t seed, ServerOptions options, std::int64_t drift_ppm)
    : scheduler_(seed),
      drift_ppm_(drift_ppm),
      server_(scheduler_, std::move(options), any_drift()) {}

// The extremes are what break leases, so most clocks take one.
std::int64_t World::any_drift() {
  return (static_cast<std::int64_t>(scheduler_.dice().below(3)) - 1) * drift_ppm_ / 2;
}

Workstation& World::add_workstation(std::string name) {
  const auto process = static_cast<history::Process>(stations_.size());
  return *stations_.emplace_back(std::make_unique<Workstation>(
      scheduler_, process, std::move(name), any_drift(), server_.machine(),
      [this](Connection& connection, const Packet& packet) {
        server_.accept(connection, packet);
      }));
}

Database World::connect(Workstation& station, client::Settings settings) {
  if (settings.account.empty()) settings.account = "engineer";
  settings.label = station.machine.name();
  return api::open(std::make_unique<Link>(scheduler_, station), std::move(settings));
}

void World::kill(Workstation& station, bool tell) {
  scheduler_.trace("{} dies", station.machine.name());
  station.dead = true;
  station.machine.resume();
  if (Connection* connection = station.route.connection()) {
    connection->sever(to_client, false);
    // What has left the machine may still arrive.
    if (tell) connection->send(to_server, {Packet::Kind::close});
  }
}

void World::finish() {
  server_.stop(Crash::kill);
  for (const auto& station : stations_) station->machine.resume();
  check(scheduler_.wait_until([&] { return scheduler_.running_tasks() == 0; }, 1h),
        "every call returns once the server is gone");
}

}  // namespace strake::sim
