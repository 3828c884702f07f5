#include "bench/work/planner.hpp"

#include <algorithm>
#include <numeric>

namespace strake::bench {
namespace {

constexpr double top_reader_share = 0.2;
constexpr double catalogue_share = 0.2;
constexpr std::uint32_t large_save_objects = 10'000;

}  // namespace

Planner::Planner(const Territory& territory, ClientNumber client)
    : territory_(territory),
      client_(client),
      random_{territory.workload().seed, client, 'p'},
      catalogue_(territory.workload().role(client) == Role::librarian
                     ? territory.popular_runs()
                     : territory.catalogue(client)) {}

Plan& Planner::plan(Job job, Duration at) {
  at_ = at;
  plan_.runs.clear();
  plan_.changes.clear();
  plan_.seed = random_.next();
  plan_.chain.reset();
  plan_.glances = 0;
  if (territory_.workload().profile == Profile::roam) {
    plan_.trip = territory_.itinerary().draw(client_, job, at, random_);
    return plan_;
  }
  if (territory_.workload().works_in_zones()) {
    territory_.zones().plan(plan_, client_, job, at, random_);
    if (territory_.workload().profile == Profile::review) plan_standard_parts(job);
    return plan_;
  }
  plan_top(job);
  switch (job) {
    case Job::view: plan_view(); break;
    case Job::edit:
    case Job::hot_edit:
    case Job::thought: plan_edit(job); break;
    case Job::quiet_write:
      change(catalogue_.front(), Change::Extent::one_part);
      std::ranges::rotate(catalogue_, catalogue_.begin() + 1);
      break;
    case Job::large_save: plan_large_save(); break;
    case Job::route_edit: plan_.chain = territory_.draw_chain(random_); break;
    case Job::route_view:
    case Job::opening: break;
  }
  if (territory_.workload().profile == Profile::spatial) plan_levels();
  if (territory_.workload().profile == Profile::keys) plan_lookups();
  return plan_;
}

// These are quiet enough to stay in caches, those of sleeping clients too.
void Planner::plan_standard_parts(Job job) {
  if (!is_view(job) && random_.chance(1.0 / 400))
    change(draw_catalogue(), Change::Extent::one_part);
  for (std::uint32_t runs = random_.below(4); runs > 0; --runs)
    plan_.runs.push_back(draw_catalogue());
}

void Planner::plan_levels() {
  std::uint32_t& levels = plan_.levels_rewritten = 0;
  while (plan_.edits() && levels < tree_levels && random_.chance(1.0 / 3)) ++levels;
}

// From 40 in a transaction of 50 objects, to 150 in one of 500.
void Planner::plan_lookups() {
  const auto objects = static_cast<std::uint32_t>(plan_.runs.size()) * run_objects;
  plan_.lookups = 40 + (std::clamp(objects, 50U, 500U) - 50) * 110 / 450;
  plan_.reads_newest = !plan_.edits() && random_.chance(0.1 / territory_.workload().view_share);
}

void Planner::plan_top(Job job) {
  const Workload& workload = territory_.workload();
  std::uint32_t page = 0;
  if (workload.hot_set_seconds > 0) {
    // Pages that have cooled are still read, so a policy has to notice both changes.
    const auto moves = static_cast<std::uint32_t>(seconds_in(at_) / workload.hot_set_seconds);
    page =
        job == Job::hot_edit || random_.chance(0.5) ? moves % top_pages : random_.below(top_pages);
  }
  if (job == Job::hot_edit) {
    change(territory_.draw_top(page, random_), Change::Extent::assembly);
    return;
  }
  // Hot edits are among the edits that read a top assembly.
  const bool could_be_hot = job == Job::edit || job == Job::route_edit;
  const double hot = could_be_hot ? workload.hot_share(client_, hot_edit_share) : 0;
  if (workload.profile == Profile::storm || job == Job::thought ||
      random_.chance((workload.hot_share(client_, top_reader_share) - hot) / (1 - hot))) {
    plan_.runs.push_back(territory_.draw_top(page, random_));
  }
}

void Planner::plan_view() {
  const std::uint32_t runs = draw_length(50);
  const double kind = random_.unit();
  if (kind < 0.02) {
    const std::uint32_t length = std::min(runs, territory_.home_runs());
    const std::uint64_t home = teammate_home();
    const std::uint32_t first = random_.between(0, territory_.home_runs() - length);
    for (std::uint32_t i = 0; i < length; ++i) {
      plan_.runs.push_back(territory_.home_run(home, first + i));
    }
  } else if (kind < 0.03) {
    const RunNumber first = random_.between(0, territory_.shape().runs() - runs);
    for (std::uint32_t i = 0; i < runs; ++i) plan_.runs.push_back(first + i);
  } else {
    read_mixed(territory_.home(client_, at_), runs, 0);
  }
}

void Planner::plan_edit(Job job) {
  const bool visits = job != Job::thought && random_.chance(0.01);
  const std::uint64_t home = visits ? teammate_home() : territory_.home(client_, at_);
  if (territory_.workload().profile == Profile::tangle) return plan_scattered_edit(home);
  for (const std::size_t wanted = plan_.runs.size() + runs_per_edit; plan_.runs.size() < wanted;) {
    change(draw_at(home), Change::Extent::whole);
  }
  if (random_.chance(1.0 / 4000)) change(draw_catalogue(), Change::Extent::one_part);
  read_mixed(home, draw_length(100), runs_per_edit);
}

// Two objects on each page. Two runs are longer than a page, so every other run is on its own.
void Planner::plan_scattered_edit(std::uint64_t home) {
  const std::uint32_t places = territory_.home_runs() / 2;
  const std::uint32_t pages = std::min(random_.between(30, 60), places);
  const std::uint32_t length = draw_length(100);
  read_mixed(home, length - std::min(length, 2 * pages / run_objects), 0);
  if (random_.chance(1.0 / 4000)) change(draw_catalogue(), Change::Extent::one_part);

  const std::size_t first = plan_.runs.size();
  for (const std::uint32_t odd = random_.below(2); plan_.glances < pages;) {
    const RunNumber run = territory_.home_run(home, 2 * random_.below(places) + odd);
    if (std::ranges::count(std::span(plan_.runs).subspan(first), run) > 0) continue;
    const bool replaces = plan_.glances++ < runs_per_edit;
    plan_.changes.push_back({static_cast<std::uint32_t>(plan_.runs.size()),
                             replaces ? Change::Extent::new_part : Change::Extent::one_part});
    plan_.runs.push_back(run);
  }
}

void Planner::plan_large_save() {
  const std::uint32_t runs =
      std::min(large_save_objects / run_objects, territory_.shape().runs() / 2);
  const std::uint64_t home = territory_.home(client_, at_);
  for (std::uint32_t i = 0; i < runs; ++i) {
    change(territory_.home_run(home, i), Change::Extent::whole);
  }
}

std::uint32_t Planner::draw_length(std::uint32_t fewest_objects) {
  return (random_.between(fewest_objects, 500) + run_objects / 2) / run_objects;
}

RunNumber Planner::draw_at(std::uint64_t home) {
  if (territory_.workload().uniform) return random_.below(territory_.shape().runs());
  std::uint32_t place = random_.below(territory_.home_runs());
  // The first tenth of a home then gets a third of the work.
  if (territory_.workload().profile == Profile::reissue) place = random_.below(place + 1);
  return territory_.home_run(home, place);
}

std::uint64_t Planner::teammate_home() {
  return territory_.home(territory_.draw_teammate(client_, random_), at_);
}

void Planner::read_mixed(std::uint64_t home, std::uint32_t runs, std::uint32_t already_at_home) {
  const std::uint32_t rest = runs - already_at_home;
  const double share = territory_.workload().uniform ? 0 : catalogue_share * runs;
  for (std::uint32_t i = 0; i < rest; ++i) {
    plan_.runs.push_back(random_.chance(share / rest) ? draw_catalogue() : draw_at(home));
  }
}

// Does nothing if the plan already has the run.
void Planner::change(RunNumber run, Change::Extent extent) {
  if (std::ranges::find(plan_.runs, run) != plan_.runs.end()) return;
  plan_.changes.push_back({static_cast<std::uint32_t>(plan_.runs.size()), extent});
  plan_.runs.push_back(run);
}

std::vector<Plan> Planner::cache_fillers() const {
  if (territory_.workload().uniform || territory_.workload().profile == Profile::roam) return {};
  if (territory_.workload().works_in_zones()) {
    const Zones& zones = territory_.zones();
    Plan plan{.runs = std::vector<RunNumber>(zone_runs)};
    std::iota(plan.runs.begin(), plan.runs.end(), zones.first_run(zones.zone_of(client_, {})));
    if (territory_.workload().profile == Profile::refit) return {plan};
    return {{.runs = catalogue_}, plan};
  }
  std::vector<Plan> plans{{.runs = catalogue_}, {}};
  const std::uint64_t home = territory_.home(client_, {});
  for (std::uint32_t i = 0; i < territory_.home_runs(); ++i) {
    plans.back().runs.push_back(territory_.home_run(home, i));
  }
  for (Plan& plan : plans) plan.lookups = static_cast<std::uint32_t>(plan.runs.size()) * run_parts;
  return plans;
}

}  // namespace strake::bench
