// The traffic of `refit` and `review`. model_checks_test.cpp plants their faults.
#include <map>

#include <gtest/gtest.h>
#include <nlohmann/json.hpp>
#include <strake/strake.hpp>

#include "bench/measure/scoreboard.hpp"
#include "bench/run/relay.hpp"
#include "bench/work/naps.hpp"
#include "bench/work/planner.hpp"
#include "support/server_process.hpp"

namespace strake::bench {
namespace {

TEST(JudgingProfiles, OfferThePeakWithAFewZonesFarBusierThanTheRest) {
  for (const Profile profile : {Profile::refit, Profile::review}) {
    const Workload workload{.profile = profile, .warmup_seconds = 0, .seconds = 4, .seed = 1};
    const Shape shape(standard_model);
    const Zones zones(workload, shape);
    std::map<std::uint32_t, double> by_zone;
    double views = 0;
    double edits = 0;
    Random random{1};
    for (ClientNumber client = 0; client < workload.engineers; ++client) {
      for (Arrivals next(workload, client); !next.over(); next.advance(workload)) {
        Plan plan;
        zones.plan(plan, client, next.job(), next.at(), random);
        ++(plan.edits() ? edits : views);
        ++by_zone[(plan.runs.front() - shape.catalogue_runs()) / zone_runs];
      }
    }
    EXPECT_NEAR(views / workload.seconds, peak_views, 0.03 * peak_views);
    EXPECT_NEAR(edits / workload.seconds, peak_edits, 0.03 * peak_edits);
    double busiest = 0;
    for (const auto& [zone, count] : by_zone) busiest = std::max(busiest, count);
    EXPECT_GT(busiest, 5 * (views + edits) / static_cast<double>(by_zone.size()));
  }
}

TEST(Naps, BeginDuringAnEditAndHaveNoArrivals) {
  const Workload workload{.profile = Profile::review, .engineers = 3, .load = 0.002, .seed = 1};
  const std::vector<Nap> naps = naps_of(workload, 1);
  ASSERT_EQ(naps.size(), 3);
  for (const Nap& nap : naps) {
    Arrivals next(workload, 1);
    Arrivals last;
    for (; next.at() < nap.from; next.advance(workload)) last = next;
    EXPECT_EQ(last.job(), Job::edit);
    EXPECT_EQ(nap.from - last.at(), std::chrono::milliseconds(1));
    EXPECT_GE(next.at(), nap.until);
  }
  EXPECT_TRUE(naps_of({.profile = Profile::yard}, 1).empty());
}

TEST(Naps, KeepTheWaitsThatTheyCauseApart) {
  const Workload workload{.profile = Profile::review, .warmup_seconds = 0, .seconds = 4};
  const Duration from = naps_of(workload, 0).at(0).from;
  const Duration later = from + std::chrono::seconds(1);
  Scoreboard score(workload);
  score.record({.client = 0, .job = Job::edit, .due = later, .ended = later});
  score.record({.client = 1, .job = Job::edit, .due = from, .ended = later});
  score.record({.client = 1, .job = Job::edit, .due = later, .ended = later});
  const Json series = score.counts()["series"];
  for (const char* name : {"sleeper", "near_nap", "edit"})
    EXPECT_EQ(series[name]["done"], 1) << name;
}

TEST(Naps, HoldBackAllThatAClientSends) {
  const test::ServerProcess server;
  Relay relay(server.url(), {});
  Database database = Database::connect(relay.url());
  const auto until = Clock::now() + std::chrono::seconds(1);
  relay.silence(Clock::now(), until);
  database.update([](Transaction& transaction) { (void)transaction.create_file("late"); });
  EXPECT_GE(Clock::now(), until);
}

}  // namespace
}  // namespace strake::bench
