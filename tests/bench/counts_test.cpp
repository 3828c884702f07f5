// Round trips and bytes hardly depend on the host, and they decide the waits on a real network.
// These tests keep them from creeping back. Each bound is about a quarter above its count.
// When a change lowers a count, lower its bound.
#include <thread>

#include <gmock/gmock.h>

#include "bench/library/ship_target.hpp"
#include "bench/library/vessel_target.hpp"
#include "bench/work/planner.hpp"
#include "bench_program.hpp"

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
    {"roam",    "/area_view/per_transaction/round_trips",    2.4},
    {"roam",    "/route_view/per_transaction/round_trips",   2.2},
    {"roam",    "/area_edit/per_transaction/round_trips",    3.9},
    {"roam",    "/per_transaction/bytes_received",           36'000},
    {"spatial", "/view/per_transaction/round_trips",         2.5},
    {"spatial", "/edit/per_transaction/round_trips",         4.1},
    {"spatial", "/per_transaction/bytes_received",           13'500},
    {"keys",    "/view/per_transaction/round_trips",         2.1},
    {"keys",    "/edit/per_transaction/round_trips",         10},
    {"keys",    "/per_transaction/bytes_received",           11'500},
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
    {"far, look up scattered keys", "/bytes_received", 50'000},
    {"far, bind scattered keys", "/round_trips", 4},
});
// clang-format on

// Runs every transaction of the workload, one at a time and none early. So a slow host takes
// longer, where in a real run it would count fewer of them, with colder caches.
nlohmann::json costs_in_turn(const Workload& workload, Target& target, const std::string& url) {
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
    members.push_back({target.connect(url, ledger), {territory, number}, {workload, number}});
    for (const Plan& plan : members.back().planner.cache_fillers())
      members.back().client->execute(plan, attempts);
  }

  std::map<std::string, Costs> costs;  // By where a run's result has them.
  for (const auto origin = Clock::now();;) {
    auto& [client, planner, next] = *std::ranges::min_element(
        members, {}, [](const Member& member) { return member.next.at(); });
    if (next.over()) break;
    std::this_thread::sleep_until(origin + next.at());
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
  [[nodiscard]] test::Ran run(const std::string& words) const {
    return test::run(bench_command(words + " --url " + server.url()));
  }

  void check_profile(Profile profile, const std::string& objects) const {
    const std::string name = name_of(profile);
    ASSERT_EQ(run("load " + name + " --objects " + objects).code, 0);
    const Model model = model_of(profile);
    const auto target =
        model == Model::roam ? open_ship(server.url()) : vessel_opener(model)(server.url());
    const Workload workload{.profile = profile,
                            .engineers = crew_size,
                            .load = 0.004,
                            .warmup_seconds = 1,
                            .seconds = 2,
                            .seed = 1};
    EXPECT_GT(check(name, costs_in_turn(workload, *target, server.url())), 0);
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

  test::ServerProcess server;
};

TEST_F(Counts, OfYard) { check_profile(Profile::yard, "60000"); }
TEST_F(Counts, OfShare) { check_profile(Profile::share, "100000"); }
TEST_F(Counts, OfRoam) { check_profile(Profile::roam, "100000"); }
TEST_F(Counts, OfSpatial) { check_profile(Profile::spatial, "20000"); }
TEST_F(Counts, OfKeys) { check_profile(Profile::keys, "20000"); }
TEST_F(Counts, OfTangle) { check_profile(Profile::tangle, "60000"); }

TEST_F(Counts, OfADistantClient) {
  const test::Ran ran = run("paths distant --json");
  ASSERT_EQ(ran.code, 0) << ran.err;
  std::istringstream lines(ran.out);
  std::ptrdiff_t checked = 0;
  for (std::string line; std::getline(lines, line);) {
    const auto result = nlohmann::json::parse(line);
    checked += static_cast<std::ptrdiff_t>(check(result.at("path").get<std::string>(), result));
  }
  const auto is_far = [](const Bound& bound) { return bound.subject.starts_with("far"); };
  EXPECT_EQ(checked, std::ranges::count_if(bounds, is_far));
}

}  // namespace
}  // namespace strake::bench
