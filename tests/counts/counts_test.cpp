// Round trips and bytes decide the waits on a real network, and these tests keep them from creeping
// back. Leases and the cache's choices depend on time, so time is simulated.
// When a change lowers a count, lower its bound.
#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "bench/check/ship.hpp"
#include "bench/library/ship_target.hpp"
#include "bench/library/vessel.hpp"
#include "bench/library/vessel_target.hpp"
#include "bench/measure/costs.hpp"
#include "bench/paths/paths.hpp"
#include "bench/work/planner.hpp"
#include "counts/simulated_site.hpp"

namespace strake::bench {
namespace {

struct Bound {
  std::string_view subject;  // A profile, or a path.
  const char* figure;        // A JSON pointer into its result.
  double most;
};

// clang-format off
constexpr auto bounds = std::to_array<Bound>({
    {"yard",    "/view/per_transaction/round_trips",         0.08},
    {"yard",    "/edit/per_transaction/round_trips",         1.3},
    {"yard",    "/per_transaction/bytes_received",           1'700},
    {"share",   "/view/per_transaction/round_trips",         1.5},
    {"share",   "/edit/per_transaction/round_trips",         5.8},
    {"share",   "/per_transaction/bytes_received",           2'000},
    {"share, later", "/per_transaction/round_trips",         0.42},
    {"share, later", "/per_transaction/bytes_received",      2'300},
    {"roam",    "/area_view/per_transaction/round_trips",    2.4},
    {"roam",    "/route_view/per_transaction/round_trips",   2.2},
    {"roam",    "/area_edit/per_transaction/round_trips",    3.9},
    {"roam",    "/per_transaction/bytes_received",           36'000},
    {"spatial", "/view/per_transaction/round_trips",         1.5},
    {"spatial", "/edit/per_transaction/round_trips",         2.6},
    {"spatial", "/per_transaction/bytes_received",           9'000},
    {"keys",    "/view/per_transaction/round_trips",         1.4},
    {"keys",    "/edit/per_transaction/round_trips",         4},
    {"keys",    "/per_transaction/bytes_received",           10'300},
    {"tangle",  "/view/per_transaction/round_trips",         2},
    {"tangle",  "/edit/per_transaction/round_trips",         4.8},
    {"tangle",  "/per_transaction/bytes_received",           7'800},
    {"far, follow a chain", "/round_trips", 2},
    {"far, follow a chain", "/bytes_received", 30'000},
    {"far, follow a chain with a hint", "/round_trips", 1},
    {"far, follow a chain with a hint", "/bytes_received", 17'000},
    {"far, scan an unchanged file again", "/share_of_its_bytes", 0.01},
    {"far, look up a key", "/round_trips", 1},
    {"far, look up scattered keys", "/round_trips", 1},
    {"far, look up scattered keys", "/bytes_received", 15'000},
    {"far, bind scattered keys", "/round_trips", 4},
});
// clang-format on

// Runs every transaction of the workload, one at a time and none early.
nlohmann::json costs_in_turn(const Workload& workload, Target& target, sim::Scheduler& scheduler) {
  struct Member {
    std::unique_ptr<Client> client;
    Planner planner;
    Arrivals next;
  };
  const Territory territory(workload, target.shape());
  Ledger ledger;
  std::uint32_t attempts = 0;
  std::vector<Member> members;
  for (ClientNumber number = 0; number < workload.engineers; ++number) {
    members.push_back(
        {target.connect(SimulatedSite::url, ledger), {territory, number}, {workload, number}});
    for (const Plan& plan : members.back().planner.cache_fillers())
      members.back().client->execute(plan, attempts);
  }

  std::map<std::string, Costs> costs;  // By where a run's result has them.
  for (const auto origin = scheduler.now();;) {
    auto& [client, planner, next] = *std::ranges::min_element(
        members, {}, [](const Member& member) { return member.next.at(); });
    if (next.over()) break;
    scheduler.sleep(std::max(origin + next.at() - scheduler.now(), Duration{}));
    const Counters before = client->counters();
    const Plan& plan = planner.plan(next.job(), next.at());
    client->execute(plan, attempts);
    if (next.at() >= workload.start()) {
      const Traffic traffic = Traffic::between(before, client->counters());
      const std::string kind = is_view(next.job()) ? "view" : "edit";
      const std::string kind_in_roam = (plan.trip.follows_route ? "route_" : "area_") + kind;
      costs["/" + (workload.profile == Profile::roam ? kind_in_roam : kind)].add(traffic, {});
      costs[""].add(traffic, {});
    }
    next.advance(workload);
  }

  nlohmann::json result;
  for (const auto& [kind, sums] : costs) {
    result[nlohmann::json::json_pointer(kind + "/per_transaction")] = mean_costs(sums.counts());
  }
  return result;
}

class Counts : public testing::Test {
 public:
  void check_profile(Profile profile, std::uint64_t objects) {
    check_workload(name_of(profile), objects,
                   {.profile = profile,
                    .engineers = crew_size,
                    .load = 0.004,
                    .warmup_seconds = 1,
                    .seconds = 2,
                    .seed = 1});
  }

  void check_workload(std::string_view subject, std::uint64_t objects, const Workload& workload) {
    const std::string url = SimulatedSite::url;
    const Model model = model_of(workload.profile);
    ASSERT_TRUE(model == Model::roam
                    ? load_ship([&] { return connect_to_ship(url); }, Shape(objects), 1)
                    : load_vessel(url, model, Shape(objects), 1));
    const auto target = model == Model::roam ? open_ship(url) : vessel_opener(model)(url);
    EXPECT_GT(check(subject, costs_in_turn(workload, *target, site.world.scheduler())), 0);
  }

  // Returns how many bounds there were.
  static std::size_t check(std::string_view subject, const nlohmann::json& result) {
    std::size_t checked = 0;
    for (const Bound& bound : bounds) {
      if (bound.subject != subject) continue;
      const double figure = result.at(nlohmann::json::json_pointer(bound.figure));
      EXPECT_LE(figure, bound.most) << subject << ", " << bound.figure;
      std::cout << subject << ", " << bound.figure << ": " << figure << " of " << bound.most
                << '\n';
      ++checked;
    }
    return checked;
  }

  SimulatedSite site;
};

TEST_F(Counts, OfYard) { check_profile(Profile::yard, 60'000); }
TEST_F(Counts, OfShare) { check_profile(Profile::share, 100'000); }
TEST_F(Counts, OfRoam) { check_profile(Profile::roam, 100'000); }
TEST_F(Counts, OfSpatial) { check_profile(Profile::spatial, 20'000); }
TEST_F(Counts, OfKeys) { check_profile(Profile::keys, 20'000); }
TEST_F(Counts, OfTangle) { check_profile(Profile::tangle, 60'000); }

// Each client glances at its teammates' objects, which lie among its own, and must not collect
// them.
TEST_F(Counts, OfShareAfterFiveMinutes) {
  check_workload("share, later", 400'000,
                 {.profile = Profile::share,
                  .engineers = 8,
                  .load = 0.004,
                  .warmup_seconds = 300,
                  .seconds = 60,
                  .seed = 1});
}

TEST_F(Counts, OfADistantClient) {
  std::ptrdiff_t checked = 0;
  time_paths({.url = SimulatedSite::url, .groups = {"distant"}}, [&](const Timing& timing) {
    checked += static_cast<std::ptrdiff_t>(check(timing.name, timing.figures));
  });
  const auto is_far = [](const Bound& bound) { return bound.subject.starts_with("far"); };
  EXPECT_EQ(checked, std::ranges::count_if(bounds, is_far));
}

}  // namespace
}  // namespace strake::bench
