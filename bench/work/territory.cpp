#include "bench/work/territory.hpp"

#include <set>

namespace strake::bench {
namespace {

constexpr std::uint32_t home_objects = 8000;
constexpr std::uint32_t catalogue_objects = 12'000;
constexpr double busiest_chain_edits = 40;  // A second, at peak.

}  // namespace

Territory::Territory(const Workload& workload, Shape shape)
    : workload_(workload),
      shape_(shape),
      itinerary_(workload, shape),
      zones_(workload, shape),
      neighbours_(workload.profile == Profile::share ? interleaved_runs : 1),
      yard_runs_(shape.runs() - shape.catalogue_runs()),
      home_runs_(std::max(home_size(), runs_per_edit)),
      pairs_(shape.catalogue_runs() / 2),
      chains_(Zipf::with_busiest(shape.chains(),
                                 busiest_chain_edits / (peak_edits * chain_edit_share))) {}

std::uint32_t Territory::area(std::uint32_t standard) const {
  return shape_.scaled(standard) * peak_clients / std::max(workload_.engineers, peak_clients);
}

// What the other models cost depends on how a home compares with a cache, and with what its crew
// changes. So their homes shrink only to fit.
std::uint32_t Territory::home_size() const {
  if (model_of(workload_.profile) == Model::yard) return area(home_objects / run_objects);
  return std::min(home_objects / run_objects, yard_runs_ / (workload_.clients() + neighbours_));
}

std::uint64_t Territory::home(ClientNumber client, Duration at) const {
  if (has_crews(model_of(workload_.profile)) && client < workload_.engineers) client /= crew_size;
  const std::uint32_t turn = client % neighbours_;
  // One spare home leaves room for the importer, which comes last.
  return std::uint64_t{client - turn} * yard_runs_ / (workload_.clients() + neighbours_) + turn +
         static_cast<std::uint64_t>(workload_.drift * seconds_in(at) / run_objects);
}

ClientNumber Territory::draw_teammate(ClientNumber engineer, Random& random) const {
  const ClientNumber first = engineer - engineer % team_size;
  const std::uint32_t size = std::min(team_size, workload_.engineers - first);
  return first + (engineer - first + 1 + random.below(size - 1)) % size;
}

std::vector<RunNumber> Territory::catalogue(ClientNumber client) const {
  Random random{workload_.seed, client, 'k'};
  std::set<RunNumber> runs;
  while (runs.size() < std::max(area(catalogue_objects / run_objects), 2U)) {
    const RunNumber first = 2 * pairs_.draw(random);
    runs.insert({first, first + 1});
  }
  return {runs.begin(), runs.end()};
}

std::vector<RunNumber> Territory::popular_runs() const {
  std::vector<std::uint32_t> users(shape_.catalogue_runs());
  for (ClientNumber engineer = 0; engineer < workload_.engineers; ++engineer) {
    for (const RunNumber run : catalogue(engineer)) ++users[run];
  }
  std::vector<RunNumber> popular{0};
  for (RunNumber run = 2; run < users.size(); run += 2) {
    if (users[run] * 4 >= workload_.engineers * 3) popular.push_back(run);
  }
  return popular;
}

}  // namespace strake::bench
