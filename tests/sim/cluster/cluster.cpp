#include "sim/cluster/cluster.hpp"

#include "base/codec.hpp"
#include "store/new_history.hpp"
#include "store/state/root.hpp"

namespace strake::sim {
namespace {

std::vector<std::byte> all_pages(Store& store) {
  std::vector<std::byte> bytes;
  const Snapshot state = store.newest();
  const auto pages = static_cast<PageId>(store.recovered_extents().size() * extent_pages);
  for (PageId page = 0; page < pages; ++page) {
    if (store.version(page, state) == 0) continue;
    const Buffer image = encode(store.read(page, state, true));
    bytes.insert(bytes.end(), image.bytes().begin(), image.bytes().end());
  }
  return bytes;
}

}  // namespace

Cluster::Cluster(World& world, cluster::Settings member_settings, std::int64_t drift_ppm)
    : scheduler(world.scheduler()),
      options(world.server().options),
      settings(std::move(member_settings)),
      wires(scheduler,
            [this](const cluster::Name& from, const cluster::Name& to, cluster::Message message) {
              if (!node(to).running()) return;
              node(to).process().post([from, message = std::move(message)](auto& member, Time now) {
                member.on_message(from, message, now);
              });
            }),
      world_(world) {
  for (const char* name : {"a", "b", "c"}) {
    const auto lean = static_cast<std::int64_t>(scheduler.dice().below(3)) - 1;
    nodes.emplace_back(*this, name, lean * drift_ppm / 2);
  }
  Store::create(nodes[0].disk(), 1, options.store);
  found(nodes[0]);
  world.on_workstation = [this](Workstation& station) { add_routes(station); };
}

Cluster::~Cluster() {
  for (Node& each : nodes) each.stop(Crash::kill);
  world_.finish();
}

void Cluster::found(Node& founder) {
  cluster::Configuration configuration = the_register.configuration();
  configuration.history = storage::read_root(founder.disk()).history();
  configuration.in_sync = {founder.name};
  configuration.members.clear();
  for (const Node& each : nodes) configuration.members.push_back({each.name, each.name});
  the_register.write(std::move(configuration));
  founder.has_database = true;
}

void Cluster::force(Node& survivor) {
  begin_new_history(survivor.disk(), options.store);
  referee.forget_commits();
  found(survivor);
}

Node& Cluster::node(const cluster::Name& name) {
  return *std::ranges::find(nodes, name, &Node::name);
}

Node* Cluster::primary() {
  const auto serves = [](const Node& each) { return each.role() == cluster::Role::primary; };
  return std::ranges::count_if(nodes, serves) == 1 ? &*std::ranges::find_if(nodes, serves)
                                                   : nullptr;
}

bool Cluster::whole() {
  const auto follows = [](const Node& each) {
    return each.role() == cluster::Role::standby && each.sound;
  };
  const cluster::Configuration& configuration = the_register.configuration();
  return primary() != nullptr && primary()->name == configuration.primary &&
         std::ranges::count_if(nodes, follows) == 2 && configuration.in_sync.size() == 3;
}

bool Cluster::converges(Duration limit) {
  std::optional<bool> same;
  const auto compare = [&] {
    const std::array stores{nodes[0].store(), nodes[1].store(), nodes[2].store()};
    const auto level = [&](Store* store) {
      return store != nullptr && store->newest().commit() == stores[0]->newest().commit();
    };
    if (!std::ranges::all_of(stores, level)) return false;
    const auto first = all_pages(*stores[0]);
    same = first == all_pages(*stores[1]) && first == all_pages(*stores[2]);
    return true;
  };
  return scheduler.wait_until(compare, limit) && *same;
}

void Cluster::add_routes(Workstation& station) {
  station.addresses.clear();
  for (Node& member : nodes) {
    Route& route =
        routes_.emplace_back(scheduler, station.machine, member.machine,
                             [this, &member](Connection& connection, const Packet& /*open*/) {
                               connection.receivers[to_server] = nullptr;
                               if (!reaches || reaches(connection.route().name(), member))
                                 member.accept(connection);
                             });
    route.most_delay = scheduler.dice().scale(route.least_delay, slowest_route);
    station.addresses.push_back(member.name);
    station.routes[member.name] = &route;
  }
}

}  // namespace strake::sim
