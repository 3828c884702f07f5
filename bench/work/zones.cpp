#include "bench/work/zones.hpp"

#include <algorithm>

namespace strake::bench {
namespace {

constexpr double clients_in_busiest_zone = 40;
constexpr double seconds_in_a_zone = 40;
constexpr std::uint32_t scattering_prime = 7919;

// One zone in twelve is under review.
std::uint32_t zones_in_use(const Workload& workload, const Shape& shape) {
  if (workload.profile == Profile::refit) return shape.zones();
  return workload.profile == Profile::review ? std::max(shape.zones() / 12, 1U) : 1;
}

void add_run(Plan& plan, RunNumber run, std::optional<Change::Extent> change = {}) {
  if (std::ranges::count(plan.runs, run) > 0) return;
  if (change) plan.changes.push_back({static_cast<std::uint32_t>(plan.runs.size()), *change});
  plan.runs.push_back(run);
}

}  // namespace

Zones::Zones(const Workload& workload, Shape shape)
    : workload_(workload),
      shape_(shape),
      ranks_(Zipf::with_busiest(zones_in_use(workload, shape),
                                std::min(clients_in_busiest_zone / workload.engineers, 0.25))) {}

std::uint32_t Zones::draw_zone(Random& random) const {
  return static_cast<std::uint32_t>(std::uint64_t{ranks_.draw(random)} * scattering_prime %
                                    shape_.zones());
}

std::uint32_t Zones::zone_of(ClientNumber client, Duration at) const {
  const double stays = seconds_in(at) / seconds_in_a_zone + Random{client, 'm'}.unit();
  Random random{workload_.seed, client, static_cast<std::uint64_t>(stays), 'z'};
  return draw_zone(random);
}

void Zones::plan(Plan& plan, ClientNumber client, Job job, Duration at, Random& random) const {
  const std::uint32_t zone = random.chance(0.05) ? draw_zone(random) : zone_of(client, at);
  if (workload_.profile == Profile::refit) return plan_refit(plan, zone, job, random);
  plan_review(plan, zone, job, random);
}

// A spool, and a stretch of the structure that it passes through. An edit moves one support there.
void Zones::plan_refit(Plan& plan, std::uint32_t zone, Job job, Random& random) const {
  constexpr std::uint32_t span = zone_runs / spools_per_zone;
  const std::uint32_t spool = random.below(spools_per_zone);
  plan.spool = zone * spools_per_zone + spool;
  const std::uint32_t length = random.between(1, 15);
  const RunNumber first = first_run(zone) + spool * span + random.between(0, span - length);
  if (!is_view(job)) add_run(plan, first + random.below(length), Change::Extent::new_part);
  for (std::uint32_t i = 0; i < length; ++i) add_run(plan, first + i);
}

// The zone's first assembly is its master. The runs under discussion come in no fixed order.
void Zones::plan_review(Plan& plan, std::uint32_t zone, Job job, Random& random) const {
  const RunNumber master = first_run(zone);
  const auto draw = [&] {
    return master + 1 + places_.draw(random) * scattering_prime % (zone_runs - 1);
  };
  if (job == Job::hot_edit) add_run(plan, master, Change::Extent::assembly);
  add_run(plan, master);
  const std::uint32_t changes = is_view(job) ? 0 : random.between(2, 7);
  for (std::uint32_t i = 0; i < changes; ++i) add_run(plan, draw(), Change::Extent::whole);
  for (const std::uint32_t runs = random.between(3, 22); plan.runs.size() < runs;) {
    add_run(plan, draw());
  }
}

}  // namespace strake::bench
