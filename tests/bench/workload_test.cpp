// The offered work has the proportions that docs/benchmarks.md states.
#include <map>
#include <set>

#include <gtest/gtest.h>

#include "bench/work/planner.hpp"

namespace strake::bench {
namespace {

struct Census {
  double views = 0, edits = 0, hot_edits = 0, top_readers = 0;
  double view_runs = 0, view_catalogue_runs = 0, edit_runs = 0, views_astray = 0;
  std::set<ClientNumber> hot_clients;

  explicit Census(const Workload& workload) {
    const Territory territory(workload, Shape(standard_model));
    for (ClientNumber client = 0; client < workload.engineers; ++client) {
      Planner planner(territory, client);
      for (Arrivals next(workload, client); !next.over(); next.advance(workload)) {
        add(territory, client, next.job(), planner.plan(next.job(), next.at()));
      }
    }
  }

  void add(const Territory& territory, ClientNumber client, Job job, const Plan& plan) {
    std::span runs(plan.runs);
    if (territory.shape().is_top(runs.front())) {
      ++top_readers;
      hot_clients.insert(client);
      runs = runs.subspan(1);
    }
    if (job != Job::view) {
      ++edits;
      hot_edits += job == Job::hot_edit ? 1 : 0;
      edit_runs += static_cast<double>(runs.size());
      EXPECT_EQ(std::ranges::count(plan.changes, Change::Extent::whole, &Change::extent), 5);
      return;
    }
    ++views;
    view_runs += static_cast<double>(runs.size());
    bool astray = false;
    for (const RunNumber run : runs) {
      const bool in_catalogue = run < territory.shape().catalogue_runs();
      view_catalogue_runs += in_catalogue ? 1 : 0;
      astray |= !in_catalogue && run - territory.home_run(territory.home(client, {}), 0) >= 400;
    }
    views_astray += astray ? 1 : 0;
  }
};

TEST(Workload, YardAtPeak) {
  const Census census({.warmup_seconds = 0, .seconds = 5, .seed = 1});
  EXPECT_NEAR(census.views / 5, 30'000, 300);
  EXPECT_NEAR(census.edits / 5, 4000, 100);
  EXPECT_NEAR(census.hot_edits / census.edits, 0.025, 0.004);
  EXPECT_NEAR(census.top_readers / (census.views + census.edits), 0.2, 0.005);
  EXPECT_EQ(census.hot_clients.size(), 1500);
  EXPECT_NEAR(census.view_runs / census.views * run_objects, 275, 3);
  EXPECT_NEAR(census.edit_runs / census.edits * run_objects, 300, 4);
  EXPECT_NEAR(census.view_catalogue_runs / census.view_runs, 0.2 * 0.97, 0.005);
  EXPECT_NEAR(census.views_astray / census.views, 0.03, 0.003);
}

TEST(Workload, AtAChangeOfShiftThreeClientsInFourOpenTheirWorkAndTheRestCarryThePeak) {
  const Workload workload{.profile = Profile::shift, .seconds = 5, .seed = 1};
  std::map<Job, double> jobs;
  for (ClientNumber client = 0; client < workload.engineers; ++client) {
    for (Arrivals next(workload, client); !next.over(); next.advance(workload)) {
      ++jobs[next.job()];
      if (next.job() != Job::opening) continue;
      EXPECT_EQ((next.at() - workload.start()) / std::chrono::seconds(1), 0);
    }
  }
  EXPECT_EQ(jobs[Job::opening], 1500);
  EXPECT_NEAR(jobs[Job::view] / 10, 30'000, 300);
  EXPECT_NEAR((jobs[Job::edit] + jobs[Job::hot_edit]) / 10, 4000, 100);
}

TEST(Workload, InAStormEveryTransactionReadsTheHotPage) {
  const Census census({.profile = Profile::storm, .warmup_seconds = 0, .seconds = 1, .seed = 1});
  EXPECT_EQ(census.top_readers, census.views + census.edits);
}

TEST(Workload, AreasHaveTheirSizesAndHomesDoNotOverlap) {
  for (const std::uint32_t engineers : {2000, 10'000}) {
    const Territory territory({.profile = Profile::stall, .engineers = engineers},
                              Shape(standard_model));
    EXPECT_EQ(territory.home_runs() * run_objects, 8000 * 2000 / engineers);
    EXPECT_EQ(territory.catalogue(7).size() * run_objects, 12'000 * 2000 / engineers);
    EXPECT_GE(territory.home(8, {}) - territory.home(7, {}), territory.home_runs());
  }
}

TEST(Workload, TheQuietWriteHasManyPopularPagesToTakeInTurn) {
  EXPECT_GE(Territory({}, Shape(standard_model)).popular_runs().size(), 20);
}

TEST(Workload, InShareEightHomesTakeTurnsAndNoneOverlap) {
  for (const auto& [objects, clients] : {std::pair{20'000'000, 2000U}, {1'000'000, 96U}}) {
    const Territory territory({.profile = Profile::share, .engineers = clients}, Shape(objects));
    ASSERT_EQ(territory.home_runs(), 400);
    std::set<RunNumber> owned;
    for (ClientNumber client = 0; client < clients; ++client) {
      const std::uint64_t home = territory.home(client, {});
      const std::uint64_t neighbours_home = territory.home(client - client % 8, {});
      for (std::uint32_t i = 0; i < 400; ++i) {
        ASSERT_EQ(territory.home_run(home, i), territory.home_run(neighbours_home, i) + client % 8);
        ASSERT_TRUE(owned.insert(territory.home_run(home, i)).second);
      }
    }
  }
}

TEST(Workload, RoamOffersItsLoadWithRoutesAndABurst) {
  const Workload workload{.profile = Profile::roam, .load = 0.1, .warmup_seconds = 0, .seed = 1};
  std::map<Job, double> jobs;
  double in_burst = 0;
  for (ClientNumber client = 0; client < workload.engineers; ++client) {
    for (Arrivals next(workload, client); !next.over(); next.advance(workload)) {
      ++jobs[next.job()];
      if (seconds_in(next.at()) >= 5 && seconds_in(next.at()) < 8) ++in_burst;
    }
  }
  EXPECT_NEAR(jobs[Job::view] / 30, 2500, 30);
  EXPECT_NEAR(jobs[Job::route_view] / 30, 500, 15);
  EXPECT_NEAR(jobs[Job::edit] / 30, 400.0 * 11 / 12, 12);
  EXPECT_NEAR(jobs[Job::route_edit] / 30, 400.0 / 12, 4);
  EXPECT_NEAR(in_burst / 3, 3400 * 2 / 1.1, 150);
}

// Gives `visit` each plan of ten seconds at peak.
template <class Visit>
void each_plan(Profile profile, Visit visit) {
  const Workload workload{.profile = profile, .warmup_seconds = 0, .seconds = 10, .seed = 1};
  const Territory territory(workload, Shape(standard_model));
  for (ClientNumber client = 0; client < workload.engineers; ++client) {
    Planner planner(territory, client);
    for (Arrivals next(workload, client); !next.over(); next.advance(workload)) {
      visit(planner.plan(next.job(), next.at()));
    }
  }
}

TEST(Workload, ACrewSharesAHomeThatHasChainsAmongItsParts) {
  const Shape shape(standard_model);
  for (const Profile profile : {Profile::spatial, Profile::keys, Profile::tangle}) {
    const Territory territory({.profile = profile}, shape);
    EXPECT_EQ(territory.home_runs(), 400);
    EXPECT_EQ(territory.home(5, {}), territory.home(9, {}));
    EXPECT_GE(territory.home(10, {}), territory.home(9, {}) + 400);
    EXPECT_LE(territory.home(1999, {}) + 400, shape.links());
  }
  EXPECT_GE(400 * 400, 0.8 * shape.links());
}

TEST(Workload, InSpatialOneEditInThreeRewritesTheNextLevelUp) {
  std::array<double, tree_levels + 1> reaching{};
  each_plan(Profile::spatial, [&](const Plan& plan) {
    if (!plan.edits()) return;
    for (std::uint32_t level = 0; level <= plan.levels_rewritten; ++level) ++reaching.at(level);
  });
  for (std::uint32_t level = 1; level <= tree_levels; ++level) {
    EXPECT_NEAR(reaching[level] / reaching[level - 1], 1.0 / 3, level < 4 ? 0.02 : 0.1);
  }
}

TEST(Workload, KeysMakesItsLookupsAndOneViewInTenReadsTheNewest) {
  std::set<std::uint32_t> lookups;
  double newest = 0;
  each_plan(Profile::keys, [&](const Plan& plan) {
    lookups.insert(plan.lookups);
    newest += plan.reads_newest ? 1 : 0;
  });
  EXPECT_NEAR(*lookups.begin(), 42, 2);
  EXPECT_EQ(*lookups.rbegin(), 150);
  EXPECT_NEAR(newest, 30'000, 600);
}

TEST(Workload, TangleFollowsChainsAndScattersItsOtherEdits) {
  std::map<std::uint32_t, double> by_chain;
  double chain_edits = 0;
  std::set<std::uint32_t> pages;
  each_plan(Profile::tangle, [&](const Plan& plan) {
    if (plan.chain) {
      ++chain_edits;
      ++by_chain[*plan.chain];
    } else if (plan.edits()) {
      pages.insert(plan.glances);
      EXPECT_EQ(std::ranges::count(plan.changes, Change::Extent::new_part, &Change::extent), 5);
    }
  });
  EXPECT_NEAR(chain_edits, 10'000, 400);
  EXPECT_NEAR(by_chain[0], 400, 70);
  EXPECT_EQ(*pages.begin(), 30);
  EXPECT_EQ(*pages.rbegin(), 60);
}

TEST(Workload, TheSeedFixesTheWork) {
  const auto first_edit = [](std::uint64_t seed) {
    const Territory territory({.seed = seed}, Shape(1'000'000));
    return Planner(territory, 3).plan(Job::edit, {}).runs;
  };
  EXPECT_EQ(first_edit(1), first_edit(1));
  EXPECT_NE(first_edit(1), first_edit(2));
}

TEST(Workload, AThinkersLastThoughtIsSavedWithinTheRun) {
  const Workload workload{.profile = Profile::stall, .seconds = 100};
  EXPECT_EQ(workload.thinkers(), 300);
  Duration last{};
  for (Arrivals next(workload, workload.engineers); !next.over(); next.advance(workload)) {
    EXPECT_LE(next.at() - last, std::chrono::seconds(30));
    last = next.at();
  }
  EXPECT_EQ(last + Duration(1), workload.end());
}

}  // namespace
}  // namespace strake::bench
