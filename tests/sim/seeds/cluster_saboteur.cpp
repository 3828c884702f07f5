#include "sim/seeds/cluster_saboteur.hpp"

namespace strake::sim {
namespace {

constexpr Duration longest_cluster_run = 40s;

bool counts_down(std::uint64_t& left) {
  if (left == 0) return false;
  return --left == 0;
}

}  // namespace

ClusterSaboteur::ClusterSaboteur(Cluster& cluster, Crew& crew, const Plan& plan)
    : cluster_(cluster), crew_(crew), plan_(plan) {
  const std::uint64_t share = dice_.between(15, 80);
  for (int fault = 0; fault <= static_cast<int>(ClusterFault::delay_client); ++fault) {
    if (dice_.percent(share)) faults_.push_back(static_cast<ClusterFault>(fault));
  }
}

void ClusterSaboteur::run() {
  for (Node& node : cluster_.nodes) {
    node.before_disk = [this, &node](const auto& /*operation*/) { return before_disk(node); };
  }
  const Duration end = scheduler_.now() + longest_cluster_run;
  while (crew_.has_work() && scheduler_.now() < end) {
    scheduler_.sleep(dice_.scale(plan_.fault_interval / 30, plan_.fault_interval));
    restart_those_due(false);
    if (Node& node = any_node(); dice_.percent(20)) ailments_[node.name].old_disk = node.image();
    if (!faults_.empty()) inflict(dice_.pick(faults_));
  }
  scheduler_.wait_until([&] { return unmended_ == 0; }, 1h);
  for (Node& node : cluster_.nodes) node.before_disk = nullptr;
  scheduler_.sleep(1s);  // For an operation that has just failed to end its process.
  restart_those_due(true);
  scheduler_.trace("the faults are over");
}

void ClusterSaboteur::inflict(ClusterFault fault) {
  Node& node = any_node();
  Ailments& ailments = ailments_[node.name];
  const Duration span = any_span();
  const std::uint64_t ways = dice_.percent(50) ? 3 : dice_.between(1, 2);
  switch (fault) {
    case ClusterFault::cut_wire: return cut(node, any_node(), ways, span);
    case ClusterFault::isolate: return isolate(node, ways, span);
    case ClusterFault::lose_some:
      cluster_.wires.filter = [this, share = dice_.scale(1, 50)](const auto&... /*message*/) {
        return dice_.percent(share) ? Wires::Fate::lose : Wires::Fate::pass;
      };
      return after(span, [this] { cluster_.wires.filter = nullptr; });
    case ClusterFault::upset_register:
      for (const Node& each : cluster_.nodes) {
        if (&each == &node || ways == 3) upset_register(each, span);
      }
      return;
    case ClusterFault::freeze:
      node.machine.pause();
      return after(span, [&node] { node.machine.resume(); });
    case ClusterFault::crash:
      if (dice_.percent(50)) return node.crash(any_crash());
      ailments.crash_in = dice_.scale(1, 30);
      return;
    case ClusterFault::crash_all:
      if (dice_.percent(60)) return;
      for (Node& each : cluster_.nodes) each.crash(Crash::power_loss);
      return;
    case ClusterFault::old_disk: return swap_disk(node, false);
    case ClusterFault::empty_disk: return swap_disk(node, true);
    case ClusterFault::stall_disk:
      scheduler_.trace("{}'s disk stalls", node.name);
      ailments.disk_stalled_until = std::max(ailments.disk_stalled_until, scheduler_.now() + span);
      return after(span, [] {});
    case ClusterFault::slow_disk:
      scheduler_.trace("{}'s disk is slow", node.name);
      node.quickest_disk_operation = node.slowest_disk_operation = 30ms;
      return after(span, [this, &node] {
        node.quickest_disk_operation = 10us;
        node.slowest_disk_operation = plan_.slowest_disk;
      });
    case ClusterFault::fill_disk:
      scheduler_.trace("{}'s disk fills", node.name);
      node.disk().set_capacity(node.disk().used_bytes() + dice_.scale(1, 256 * limits::kib));
      return after(span, [&node] { node.disk().set_capacity(std::uint64_t{1} << 40); });
    case ClusterFault::fail_disk:
      if (dice_.percent(40)) ailments.fail_in = dice_.scale(1, 30);
      return;
    case ClusterFault::switch_over:
      if (!node.running()) return;
      return node.process().post([to = ways == 3 ? "" : any_node().name](auto& member, Time now) {
        std::ignore = member.switch_over(to, now);
      });
    case ClusterFault::delay_client: return upset_client(node, span);
  }
}

void ClusterSaboteur::upset_client(const Node& node, Duration span) {
  Route& route = *dice_.pick(crew_.living())->routes.at(node.name);
  const Direction direction = dice_.percent(50) ? to_server : to_client;
  if (route.connection() != nullptr && dice_.percent(30)) {
    return route.connection()->sever(direction, dice_.percent(80));
  }
  route.pass(direction, dice_.below(3));
  after(span, [&route, direction] { route.release(direction); });
}

void ClusterSaboteur::isolate(const Node& node, std::uint64_t ways, Duration span) {
  for (const Node& other : cluster_.nodes) cut(node, other, ways, span);
  if (dice_.percent(50)) upset_register(node, span);
}

// A primary's faults are the more telling.
Node& ClusterSaboteur::any_node() {
  Node* primary = cluster_.primary();
  return primary != nullptr && dice_.percent(30) ? *primary : cluster_.nodes[dice_.below(3)];
}

// Most faults last about as long as a lease or a takeover.
Duration ClusterSaboteur::any_span() {
  return dice_.scale(dice_.percent(60) ? 150ms : 5ms, plan_.longest_fault);
}

Crash ClusterSaboteur::any_crash() { return dice_.percent(70) ? Crash::power_loss : Crash::kill; }

void ClusterSaboteur::after(Duration span, Action mend) {
  ++unmended_;
  scheduler_.post(span, [this, mend = std::move(mend)] {
    mend();
    --unmended_;
  });
}

void ClusterSaboteur::cut(const Node& one, const Node& other, std::uint64_t ways, Duration span) {
  if (&one == &other) return;
  const auto fate = dice_.percent(50) ? Wires::Fate::lose : Wires::Fate::hold;
  for (const std::uint64_t way : {1, 2}) {
    if ((ways & way) == 0) continue;
    const cluster::Name& from = (way == 1 ? one : other).name;
    const cluster::Name& to = (way == 1 ? other : one).name;
    cluster_.wires.set(from, to, fate);
    after(span, [this, &from, &to] { cluster_.wires.set(from, to, Wires::Fate::pass); });
    after(span + (dice_.percent(30) ? any_span() : 0s),
          [this, &from, &to] { cluster_.wires.release(from, to); });
  }
}

void ClusterSaboteur::upset_register(const Node& node, Duration span) {
  SimRegister& the_register = cluster_.the_register;
  the_register.set_path(node.name, static_cast<SimRegister::Path>(dice_.between(1, 3)));
  after(span, [&] { the_register.set_path(node.name, SimRegister::Path::open); });
  after(dice_.percent(50) ? span : span + any_span(), [&] { the_register.release(); });
  after(span, [&, span] { after(span, [&] { the_register.release(); }); });
}

void ClusterSaboteur::swap_disk(Node& node, bool empty) {
  auto& old_disk = ailments_[node.name].old_disk;
  const auto spared = [&](const Node& other) { return &other == &node || other.sound; };
  // The founder's disk is the only one until another member is in sync.
  if (!std::ranges::all_of(cluster_.nodes, spared) || (!empty && !old_disk) ||
      cluster_.the_register.configuration().in_sync.size() < 2) {
    return;
  }
  node.stop(any_crash());
  scheduler_.trace("{} gets an {} disk", node.name, empty ? "empty" : "old");
  if (empty) {
    node.empty_disk();
  } else {
    old_disk->disk->set_capacity(std::uint64_t{1} << 40);
    node.replace_disk(*std::exchange(old_disk, {}));
  }
  if (dice_.percent(50)) node.start();
}

bool ClusterSaboteur::before_disk(Node& node) {
  Ailments& ailments = ailments_[node.name];
  if (ailments.disk_stalled_until > scheduler_.now()) {
    scheduler_.sleep(ailments.disk_stalled_until - scheduler_.now());
  }
  if (counts_down(ailments.crash_in)) node.crash(any_crash());
  return counts_down(ailments.fail_in);
}

void ClusterSaboteur::restart_those_due(bool all) {
  for (Node& node : cluster_.nodes) {
    Ailments& ailments = ailments_[node.name];
    if (node.running()) continue;
    if (!ailments.restart_at) {
      ailments.restart_at = scheduler_.now() + (dice_.percent(50) ? any_span() : 0s);
    }
    if (!all && scheduler_.now() < *ailments.restart_at) continue;
    ailments.restart_at.reset();
    // The power may also fail after the process has.
    node.stop(dice_.percent(30) ? Crash::power_loss : Crash::kill);
    if (dice_.percent(15)) ailments.crash_in = dice_.scale(1, 100);
    node.start();
  }
}

}  // namespace strake::sim
