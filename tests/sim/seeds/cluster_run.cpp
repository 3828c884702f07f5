#include "sim/leftovers.hpp"
#include "sim/seeds/cluster_saboteur.hpp"
#include "sim/seeds/mirrors.hpp"
#include "sim/seeds/run.hpp"
#include "sim/seeds/subcontractors.hpp"
#include "sim/seeds/surveyor.hpp"
#include "sim/seeds/trail_audit.hpp"
#include "sim/seeds/vault.hpp"

namespace strake::sim {
namespace {

constexpr std::int64_t member_drift_ppm = 10'000;
constexpr Duration longest_recovery = 60s;

// A machine that is slower than a heartbeat all of the time is a fault that never ends.
Plan draw_cluster_plan(Dice& dice, std::uint64_t seed) {
  Plan plan = draw_plan(dice, seed);
  plan.longest_preemption = std::min<Duration>(plan.longest_preemption, 1ms);
  plan.slowest_disk = std::min<Duration>(plan.slowest_disk, 5ms);
  plan.server.longest_indexing = std::min<Duration>(plan.server.longest_indexing, 50ms);
  plan.server.store.held_log_bytes =
      dice.percent(50) ? dice.scale(1, 256 * limits::kib) : limits::mib;
  plan.fault_interval = dice.scale(200ms, 4s);
  plan.longest_fault = dice.scale(500ms, 6s);
  plan.faults = {Fault::crash_server};  // So that the crew outwaits claims.
  plan.reads_from_standbys = seed % 3 == 1;
  return plan;
}

cluster::Settings draw_settings(Dice& dice) {
  cluster::Settings settings;
  if (dice.percent(70)) {
    settings.piece_bytes = dice.scale(4 * limits::kib, 64 * limits::kib);
    settings.window_bytes = settings.piece_bytes * dice.between(1, 8);
    settings.recent_bytes = dice.scale(1, 256 * limits::kib);
  }
  // Safety must not rest on patience.
  if (dice.percent(30)) settings.primary_silence = dice.scale(120ms, 350ms);
  if (dice.percent(30)) settings.candidate_spacing = dice.scale(1us, 100ms);
  return settings;
}

class ClusterRun {
 public:
  ClusterRun(Dice& dice, std::uint64_t seed, Tracer tracer, bool archiving)
      : plan_(draw_cluster_plan(dice, seed)),
        world_(dice.next(), plan_.server, member_drift_ppm),
        cluster_(world_, draw_settings(dice), member_drift_ppm) {
    scheduler_.tracer = std::move(tracer);
    cluster_.wires.most_delay = dice.scale(100us, 10ms);
    if (dice.percent(40)) cluster_.slowest_recovery = dice.scale(100ms, 3s);
    cluster_.etcd.most_delay = dice.scale(200us, 50ms);
    cluster_.etcd.slowest_voter = dice.scale(1ms, 500ms);
    if (archiving) vault_.emplace(cluster_, std::bind_front(&ClusterRun::complain, this));
  }

  history::Report play() {
    try {
      cluster_.init(cluster_.nodes[0]);
      with_auditor([](Database&, history::Worker& worker) { worker.populate(); });
      cluster_.join(cluster_.nodes[1]);
      cluster_.join(cluster_.nodes[2]);
      if (scheduler_.dice().percent(70)) await_whole();
      work_under_faults();
      with_auditor(
          [this](Database& database, history::Worker& worker) { audit(database, worker); });
    } catch (const Error& error) {
      complain(fmt::format("with no fault in force, the auditor got: {}", error.what()));
    }
    for (const std::string& breach : cluster_.referee.breaches) complain(breach);
    // The crew notes silences only on the route to a single server, so these prove nothing.
    std::erase_if(crew_.history(), [](const history::Event& event) {
      return std::holds_alternative<history::Silence>(event);
    });
    return history::check_history(crew_.history());
  }

 private:
  void complain(std::string text) {
    crew_.history().emplace_back(history::Complaint{std::move(text)});
  }

  void with_auditor(const std::function<void(Database&, history::Worker&)>& job) {
    Database database = world_.connect(
        auditor_, {.cache_bytes = limits::mib, .timeout = 30s, .keeper = crew_.keeper});
    history::Worker worker(database, crew_.surroundings(auditor_), crew_.grapevine(), plan_.shape,
                           scheduler_.dice().next());
    job(database, worker);
  }

  ServerProcess* serving_store() {
    Node* const primary = cluster_.primary();
    MemberStore* const store = primary != nullptr ? primary->process().store() : nullptr;
    return store != nullptr && store->visible_commit() ? store : nullptr;
  }

  void await_whole() {
    if (!scheduler_.wait_until([&] { return cluster_.whole(); }, longest_recovery)) {
      complain("with no fault in force, the cluster does not become whole:" + cluster_.describe());
    }
  }

  void work_under_faults() {
    if (plan_.has_surveyor) surveyor_.start();
    scheduler_.preemption_odds = plan_.preemption_odds;
    scheduler_.longest_preemption = plan_.longest_preemption;
    for (Node& node : cluster_.nodes) node.slowest_disk_operation = plan_.slowest_disk;
    cluster_.slowest_route = plan_.slowest_route;
    for (unsigned i = 0; i < plan_.clients; ++i) crew_.hire();
    subcontractors_.start();
    mirrors_.start();
    saboteur_.run();
    saboteur_.help_if_growing();
    await_whole();
    if (!crew_.finish()) complain("a client hangs though the faults are over");
    mirrors_.await_end();
    surveyor_.await_end();
  }

  // It loses the primary for good first, so that it reads what a standby has.
  void audit(Database& database, history::Worker& worker) {
    if (const auto left = leftovers(scheduler_, database); !left.empty()) {
      complain("every other client has gone, but the server still has " + left);
    }
    await_whole();
    if (!cluster_.converges(longest_recovery)) complain("the members' pages differ");
    if (cluster_.whole()) cluster_.primary()->stop(Crash::kill);
    worker.edit();
    worker.audit(history::ids_in(crew_.history()));
    for (std::string& text : audit_trail(database, crew_.history(), saboteur_.may_have_cut_trail(),
                                         plan_.trims_trail()))
      complain(std::move(text));
    mirrors_.audit(database, saboteur_.may_have_cut_trail());
    if (vault_) return vault_->audit();
    if (plan_.mirrors > 0) return force_under_mirrors(database);
    if (scheduler_.dice().percent(25)) vouch_for_an_old_disk(worker);
    if (scheduler_.dice().percent(25)) force_a_member(database);
  }

  void start_all() {
    for (Node& node : members_) {
      if (!node.running()) node.start();
    }
    await_whole();
  }

  // One standby misses the auditor's commit, and the other's disk goes back to before it.
  void vouch_for_an_old_disk(history::Worker& worker) {
    start_all();
    if (!cluster_.whole()) return;
    std::vector<Node*> standbys;
    for (Node& node : members_) {
      if (&node != cluster_.primary()) standbys.push_back(&node);
    }
    DiskImage old = standbys[0]->image();
    standbys[1]->stop(Crash::kill);
    worker.edit();
    for (Node& node : members_) node.stop(Crash::kill);
    standbys[0]->replace_disk(std::move(old));
    for (Node* node : standbys) node->start();
    const auto serves = [&] { return cluster_.primary() != nullptr; };
    for (int tries = 0; tries < 10 && !serves(); ++tries) {
      for (Node* node : standbys) std::ignore = node->vouch();
      scheduler_.wait_until(serves, scheduler_.dice().scale(10ms, 2s));
    }
    if (serves()) complain("two members serve without the commit of a waiting client");
    start_all();
    worker.audit(history::ids_in(crew_.history()));
  }

  void force_under_mirrors(Database& database) {
    start_all();
    Node& survivor =
        members_[static_cast<std::ptrdiff_t>(scheduler_.dice().below(members_.size()))];
    std::optional<DiskImage> kept;
    mirrors_.audit_a_restore(
        database, [&] { kept = survivor.image(); },
        [&] {
          for (Node& node : members_) node.stop(Crash::kill);
          survivor.replace_disk(*std::move(kept));
          cluster_.force(survivor);
        });
  }

  // The auditor follows it. A quorum of the earlier generation then outranks it.
  void force_a_member(Database& database) {
    start_all();
    Node* const survivor = cluster_.primary();
    if (survivor == nullptr) return;
    for (Node& node : members_) node.stop(Crash::kill);
    const Lineage earlier = cluster_.lineage;
    cluster_.force(*survivor);
    std::ignore = database.status_json();
    if (database.counters().restores != 1) complain("a client does not follow a forced member");
    survivor->call([&](cluster::Member& member, Time now) {
      member.on_witness({earlier, {}, /*from_serving_quorum=*/true}, now);
    });
    if (survivor->running()) complain("a forced member serves beside a quorum");
  }

  Plan plan_;
  World world_;
  Scheduler& scheduler_ = world_.scheduler();
  Crew crew_{world_, plan_};
  Surveyor surveyor_{world_, crew_};
  Mirrors mirrors_{world_, crew_, plan_};
  Cluster cluster_;
  const std::ranges::take_view<std::ranges::ref_view<std::deque<Node>>> members_{
      cluster_.nodes, cluster::full_cluster};
  Workstation& auditor_ = world_.add_workstation("auditor");
  Subcontractors subcontractors_{world_, crew_, plan_, cluster_.options,
                                 [this] { return serving_store(); }};
  ClusterSaboteur saboteur_{cluster_, crew_, plan_};
  std::optional<Vault> vault_;
};

}  // namespace

history::Report run_cluster_seed(std::uint64_t seed, Tracer tracer, bool archiving) {
  Dice dice(seed);
  return ClusterRun(dice, seed, std::move(tracer), archiving).play();
}

}  // namespace strake::sim
