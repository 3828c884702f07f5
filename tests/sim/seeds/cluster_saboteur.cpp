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
  for (Node& node : members_) {
    node.before_disk = [this, &node](const auto& /*operation*/) { return before_disk(node); };
  }
  const Duration end = scheduler_.now() + longest_cluster_run;
  while (crew_.has_work() && scheduler_.now() < end) {
    scheduler_.sleep(dice_.scale(plan_.fault_interval / 30, plan_.fault_interval));
    restart_those_due(false);
    promised_ |= std::ranges::all_of(
        members_, [](const Node& node) { return node.membership.stage == cluster::Stage::formed; });
    if (Node& node = any_node(); dice_.percent(20)) ailments_[node.name].old_disk = node.image();
    if (!faults_.empty()) inflict(dice_.pick(faults_));
  }
  scheduler_.wait_until([&] { return unmended_ == 0; }, 1h);
  for (Node& node : members_) node.before_disk = nullptr;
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
      for (const Node& each : members_) {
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
    case ClusterFault::crash_all: return maybe_cut_power();
    case ClusterFault::old_disk: return swap_disk(node, false);
    case ClusterFault::empty_disk: return swap_disk(node, true);
    case ClusterFault::rot: return rot(node);
    case ClusterFault::crash_voter:
      if (node.running()) node.process().crash_voter();
      return;
    case ClusterFault::raise_alarm:
      if (dice_.percent(80)) return;
      cluster_.etcd.raise_alarm(false);
      return after(4 * span, [this] { cluster_.etcd.raise_alarm(true); });
    case ClusterFault::vouch: return vouch();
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
      may_have_cut_trail_ = true;  // A copy to it may leave out the oldest entries.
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

void ClusterSaboteur::maybe_cut_power() {
  if (dice_.percent(60)) return;
  for (Node& each : members_) each.crash(Crash::power_loss);
  if (cluster_.after_power_cut) cluster_.after_power_cut();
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
  for (const Node& other : members_) cut(node, other, ways, span);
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
  Etcd& etcd = cluster_.etcd;
  etcd.set_path(node.name, static_cast<Etcd::Path>(dice_.between(1, 4)));
  after(span, [&] { etcd.set_path(node.name, Etcd::Path::open); });
  after(dice_.percent(50) ? span : span + any_span(), [&] { etcd.release(); });
  after(span, [&, span] { after(span, [&] { etcd.release(); }); });
}

bool ClusterSaboteur::may_spoil_disk(const Node& node) {
  const auto spared = [&](const Node& other) { return &other == &node || other.sound; };
  return promised_ && std::ranges::all_of(members_, spared) &&
         (rotten_ == nullptr || rotten_ == &node);
}

void ClusterSaboteur::rot(Node& node) {
  if (!may_spoil_disk(node)) return;
  node.stop(Crash::power_loss);
  auto names = node.disk().list(dice_.pick(std::vector<std::string>{"log", "pages", "state"}));
  if (dice_.percent(80)) {  // The trail's many files would otherwise spare the pages.
    std::erase_if(names, [](const std::string& name) { return name.starts_with("pages/trail"); });
  }
  if (names.empty()) return;
  const std::string& name = dice_.pick(names);
  may_have_cut_trail_ |= name.starts_with("pages/trail-");
  scheduler_.trace("{}'s {} rots", node.name, name);
  std::vector<std::byte>& bytes = node.disk().contents(name);
  for (auto left = bytes.empty() ? 0 : dice_.scale(1, 200); left > 0; --left) {
    bytes[dice_.below(bytes.size())] ^= std::byte{0x55};
  }
  node.sound = false;
  rotten_ = &node;
}

void ClusterSaboteur::vouch() {
  for (Node& node : members_) {
    if (!node.running() || (promised_ && !node.sound)) continue;
    node.process().post([](cluster::Member& member, Time now) { std::ignore = member.vouch(now); });
  }
}

void ClusterSaboteur::help_if_growing() {
  for (int tries = 0; !promised_ && tries < 10 && !cluster_.whole(); ++tries) {
    vouch();
    scheduler_.sleep(5s);
  }
}

void ClusterSaboteur::swap_disk(Node& node, bool empty) {
  auto& old_disk = ailments_[node.name].old_disk;
  if (!may_spoil_disk(node) || (!empty && !old_disk)) return;
  node.stop(any_crash());
  scheduler_.trace("{} gets an {} disk", node.name, empty ? "empty" : "old");
  if (empty) {
    node.empty_disk();
  } else {
    if (dice_.percent(30)) old_disk->disk = old_disk->disk->copy();
    old_disk->disk->set_capacity(std::uint64_t{1} << 40);
    // A machine's random numbers do not go back with its disk, or ids would be drawn twice.
    for (auto skipped = (1 << 16) + node.disk().random() % (1 << 16); skipped > 0; --skipped) {
      std::ignore = old_disk->disk->random();
    }
    node.replace_disk(std::move(*old_disk));
    old_disk.reset();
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
  for (Node& node : members_) {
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
