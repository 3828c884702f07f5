#include "sim/seeds/run.hpp"

#include "history/succession.hpp"
#include "sim/leftovers.hpp"
#include "sim/seeds/mirrors.hpp"
#include "sim/seeds/quarry.hpp"
#include "sim/seeds/saboteur.hpp"
#include "sim/seeds/subcontractors.hpp"
#include "sim/seeds/surveyor.hpp"
#include "sim/seeds/trail_audit.hpp"
#include "sim/seeds/vault.hpp"

namespace strake::sim {
namespace {

constexpr std::int64_t drift_ppm = 10'000;
constexpr unsigned steps_after_adoption = 30;

class Run {
 public:
  Run(Dice& dice, std::uint64_t seed, Tracer tracer, bool archiving)
      : plan_(draw_plan(dice, seed)), world_(dice.next(), plan_.server, drift_ppm) {
    world_.scheduler().tracer = std::move(tracer);
    if (archiving) vault_.emplace(world_, std::bind_front(&Run::complain, this));
  }
  Run(const Run&) = delete;
  Run& operator=(const Run&) = delete;
  ~Run() { world_.finish(); }

  history::Report play() {
    try {
      server_.start();
      with_auditor([this](Database&, history::Worker& worker) {
        worker.populate();
        // Its commit's number cannot be asked for once the history is discarded.
        if (plan_.ending == Ending::adopted_disk) worker.audit(history::ids_in(crew_.history()));
      });
      old_disk_ = server_.disk().clone();
      before_old_disk_ = crew_.history();
      work_under_faults();
      with_auditor(
          [this](Database& database, history::Worker& worker) { audit(database, worker); });
      if (plan_.ending == Ending::old_then_real) read_old_disk_then_edit_real_one();
    } catch (const Error& error) {
      complain(fmt::format("with no fault in force, the auditor got: {}", error.what()));
    }
    for (const auto& [exit, reason] : server_.exits) {
      if (exit != ServerProcess::Exit::disk_error) complain("the server gave up: " + reason);
    }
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
                           world_.scheduler().dice().next());
    job(database, worker);
  }

  void work_under_faults() {
    if (plan_.has_surveyor) surveyor_.start();
    world_.scheduler().preemption_odds = plan_.preemption_odds;
    world_.scheduler().longest_preemption = plan_.longest_preemption;
    server_.slowest_disk_operation = plan_.slowest_disk;
    for (unsigned i = 0; i < plan_.clients; ++i) crew_.hire();
    if (plan_.has_quarry) start_quarry(world_, crew_);
    subcontractors_.start();
    mirrors_.start();
    saboteur_.run();
    if (!crew_.finish()) complain("a client hangs though the faults are over");
    mirrors_.await_end();
    surveyor_.await_end();
    if (!saboteur_.failed_page_reads()) return;
    // The audit then shows that all of it can be read again.
    std::erase_if(crew_.history(), [](const auto& event) {
      const auto* complaint = std::get_if<history::Complaint>(&event);
      return complaint != nullptr &&
             (complaint->text.find("pages/images is damaged") != std::string::npos ||
              complaint->text.find("index that is damaged") != std::string::npos);
    });
  }

  void audit(Database& database, history::Worker& worker) {
    if (const auto left = leftovers(world_.scheduler(), database); !left.empty()) {
      complain("every other client has gone, but the server still has " + left);
    }
    if (world_.scheduler().dice().percent(50)) {
      server_.stop(Crash::power_loss);
      server_.start();
    }
    worker.edit();
    worker.audit(history::ids_in(crew_.history()));
    for (std::string& text :
         audit_trail(database, crew_.history(), /*may_have_gaps=*/false, plan_.trims_trail()))
      complain(std::move(text));
    mirrors_.audit(database, /*may_have_gaps=*/false);
    if (vault_) {
      vault_->audit();
      vault_.reset();
      server_.start();
    }
    if (plan_.ending == Ending::old_disk) start_on_old_disk(worker);
    if (plan_.ending == Ending::new_history) start_on_new_history(worker);
    if (plan_.ending == Ending::adopted_disk) start_on_adopted_disk(database);
    if (plan_.mirrors > 0) restore_under_mirrors(database);
  }

  void restore_under_mirrors(Database& database) {
    mirrors_.audit_a_restore(
        database, [&] { old_disk_ = server_.disk().clone(); },
        [&] {
          server_.stop(Crash::kill);
          std::ignore = adopt_old_disk();
        });
  }

  // Starts the stopped server on it, and gives the new history's id.
  std::uint64_t adopt_old_disk() {
    server_.replace_disk(std::move(old_disk_));
    const std::uint64_t adoption = world_.scheduler().dice().next();
    Store::adopt(server_.disk(), adoption);
    server_.options.core.lineage = Lineage().successor(adoption);
    server_.start();
    return adoption;
  }

  // The auditor keeps its connection, and with it all that it has cached or been given.
  void start_on_adopted_disk(Database& database) {
    server_.stop(Crash::kill);
    const auto replaced_disk = server_.disk().clone();
    const std::uint64_t adoption = adopt_old_disk();
    world_.scheduler().sleep(plan_.server.core.read_lease);
    history::History discarded = std::exchange(crew_.history(), {});
    history::Grapevine grapevine;
    history::Worker worker(database, crew_.surroundings(auditor_), grapevine, plan_.shape,
                           world_.scheduler().dice().next());
    for (unsigned i = 0; i < steps_after_adoption; ++i) worker.step();
    worker.audit(history::ids_in(crew_.history()));
    const history::Report report =
        history::check_succession(before_old_disk_, discarded, crew_.history());
    crew_.history() = std::move(discarded);
    for (const auto& breach : report.breaches) complain("after an adoption, " + breach.explanation);
    expect_no_answer(database, *replaced_disk, Lineage().successor(~adoption), /*stops=*/false);
    expect_no_answer(database, *replaced_disk, Lineage(), /*stops=*/true);
  }

  // From a generation that does not list the auditor's. It stops if the auditor's lists it.
  void expect_no_answer(Database& database, SimDisk& disk, const Lineage& lineage, bool stops) {
    server_.stop(Crash::kill);
    server_.replace_disk(disk.clone());
    server_.options.core.lineage = lineage;
    server_.start();
    const std::size_t exits = server_.exits.size();
    try {
      std::ignore = database.status_json();
      complain("a client followed a generation that does not list its own");
    } catch (const Unavailable& error) {
      world_.scheduler().trace("the auditor is refused: {}", error.what());
    }
    if (server_.running() == stops)
      complain(stops ? "a replaced server kept serving" : "an unrelated server was stopped");
    server_.exits.resize(exits);
  }

  // The real server lacks nothing, so what the reader has seen must not stop it.
  void read_old_disk_then_edit_real_one() {
    server_.stop(Crash::kill);
    auto real_disk = server_.disk().clone();
    server_.replace_disk(std::move(old_disk_));
    server_.start();
    with_auditor([&](Database& database, history::Worker& worker) {
      database.view([](View& view) { std::ignore = view.lookup("anything"); });
      server_.stop(Crash::kill);
      server_.replace_disk(std::move(real_disk));
      server_.start();
      world_.scheduler().sleep(plan_.server.core.read_lease);
      worker.edit();
      worker.audit(history::ids_in(crew_.history()));
    });
  }

  // H3: the same addresses and commit numbers come again, and the auditor's cache must not show.
  void start_on_new_history(history::Worker& worker) {
    server_.stop(Crash::kill);
    server_.create_database();
    server_.options.core.lineage = Lineage().successor(1);
    server_.start();
    world_.scheduler().sleep(plan_.server.core.read_lease);
    history::History earlier = std::exchange(crew_.history(), {});
    worker.populate();
    worker.audit(history::ids_in(crew_.history()));
    const history::Report report = history::check_history(std::exchange(crew_.history(), earlier));
    for (const auto& breach : report.breaches) complain("in a new history, " + breach.explanation);
  }

  // S5: the auditor knows of later commits, so it must get no answer, and the server must stop.
  void start_on_old_disk(history::Worker& worker) {
    server_.stop(Crash::kill);
    server_.replace_disk(std::move(old_disk_));
    server_.start();
    const std::size_t exits = server_.exits.size();
    const std::size_t events = crew_.history().size();
    try {
      worker.edit();
      complain("a server on an old disk took a commit");
    } catch (const Error& error) {
      world_.scheduler().trace("the auditor is refused: {}", error.what());
      crew_.history().resize(events);  // No server is left to settle its commit.
    }
    if (server_.exits.size() == exits) complain("a server on an old disk kept serving");
    server_.exits.resize(exits);
  }

  Plan plan_;
  World world_;
  Server& server_ = world_.server();
  Workstation& auditor_ = world_.add_workstation("auditor");
  Crew crew_{world_, plan_};
  Surveyor surveyor_{world_, crew_};
  Mirrors mirrors_{world_, crew_, plan_};
  Subcontractors subcontractors_{world_, crew_, plan_, server_.options, [this] {
                                   return server_.serving() ? &server_.process() : nullptr;
                                 }};
  Saboteur saboteur_{world_, crew_, plan_};
  std::unique_ptr<SimDisk> old_disk_;
  history::History before_old_disk_;
  std::optional<Vault> vault_;
};

}  // namespace

history::Report run_seed(std::uint64_t seed, Tracer tracer, bool archiving) {
  Dice dice(seed);
  return Run(dice, seed, std::move(tracer), archiving).play();
}

}  // namespace strake::sim
