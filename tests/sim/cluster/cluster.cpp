#include "sim/cluster/cluster.hpp"

#include "base/check.hpp"
#include "base/codec.hpp"

namespace strake::sim {
namespace {

cluster::Address address_of(const Node& node) { return {node.name, node.name, node.name}; }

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
  for (const char* name : {"a", "b", "c", "d"}) {
    const auto lean = static_cast<std::int64_t>(scheduler.dice().below(3)) - 1;
    nodes.emplace_back(*this, name, lean * drift_ppm / 2);
  }
  Store::create(nodes[0].disk(), 1, options.store);
  world.on_workstation = [this](Workstation& station) { add_routes(station); };
}

Cluster::~Cluster() {
  for (Node& each : nodes) each.stop(Crash::kill);
  world_.finish();
}

void Cluster::init(Node& first) {
  first.membership = {.history = history,
                      .name = first.name,
                      .members = {address_of(first)},
                      .stage = cluster::Stage::alone};
  first.sound = true;
  first.start();
  check(!first.vouch(), "the first member is vouched for");
  check(scheduler.wait_until([&] { return first.role() == cluster::Role::primary; }, 1min),
        "the first member serves");
}

void Cluster::join(Node& joiner, const cluster::Name& replaced) {
  // As `strake cluster join` does, it waits until the primary has saved the new list.
  const auto is_admitted = [&] {
    return is_member(joiner) && primary() != nullptr &&
           std::ranges::count(primary()->membership.members, address_of(joiner)) > 0;
  };
  for (int tries = 0; !is_admitted(); scheduler.sleep(10ms)) {
    check(++tries < 10'000, "a member can be added");
    if (primary() == nullptr) continue;
    primary()->call([&](cluster::Member& member, Time now) {
      std::ignore = member.add_member(address_of(joiner), replaced, now);
    });
  }
  joiner.empty_disk();
  joiner.start();
}

void Cluster::force(Node& survivor) {
  Store::adopt(survivor.disk(), ++history);
  survivor.lineage = lineage = survivor.lineage.successor(history);
  init(survivor);
}

bool Cluster::is_member(const Node& any) const {
  return std::ranges::count(etcd.configuration().members, address_of(any)) > 0;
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
  const cluster::Configuration& current = etcd.configuration();
  const auto is_sound = [&](const cluster::Name& name) {
    if (!node(name).running()) return false;
    const cluster::Report& report = node(name).process().report();
    return report.trusted && report.register_works && report.term == current.term &&
           report.in_sync && report.membership.stage == cluster::Stage::formed &&
           report.membership.doubt.empty() &&
           (name == current.primary ? report.serving : report.role == cluster::Role::standby);
  };
  return std::cmp_equal(std::ranges::count_if(current.in_sync, is_sound), cluster::full_cluster);
}

std::string Cluster::describe() {
  std::string text;
  for (Node& each : nodes) {
    if (!each.running()) continue;
    const cluster::Status status = each.status();
    text += fmt::format("\n  {}, {}trusted, waits for [{}]", each.name,
                        each.process().report().trusted ? "" : "un", status.waiting_for);
    for (const cluster::MemberStatus& it : status.members) {
      text += fmt::format("; {} {} at {}: {}", it.address.name, cluster::describe(it.role),
                          it.commit, cluster::describe(it.trouble));
    }
  }
  return text;
}

bool Cluster::converges(Duration limit) {
  for (const Duration end = scheduler.now() + limit; scheduler.now() < end; scheduler.sleep(10ms)) {
    std::vector<Store*> stores;
    for (const cluster::Address& member : etcd.configuration().members) {
      stores.push_back(node(member.name).store());
    }
    const auto level = [&](Store* store) {
      return store != nullptr && store->newest().commit() == stores[0]->newest().commit();
    };
    if (!std::ranges::all_of(stores, level)) continue;
    const auto first = all_pages(*stores[0]);
    return std::ranges::all_of(stores, [&](Store* store) { return all_pages(*store) == first; });
  }
  return false;
}

void Cluster::add_routes(Workstation& station) {
  for (Node& member : nodes) {
    if (&member == &nodes.back() && !is_member(member)) continue;
    Route& route =
        routes_.emplace_back(scheduler, station.machine, member.machine,
                             [this, &member](Connection& connection, const Packet& /*open*/) {
                               connection.receivers[to_server] = nullptr;
                               if (!reaches || reaches(connection.route().name(), member))
                                 member.accept(connection);
                             });
    route.most_delay = scheduler.dice().scale(route.least_delay, slowest_route);
    station.routes[member.name] = &route;
  }
}

}  // namespace strake::sim
