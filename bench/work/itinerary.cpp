#include "bench/work/itinerary.hpp"

#include <cmath>

namespace strake::bench {
namespace {

constexpr std::uint32_t homes_per_crew = 3;
constexpr std::uint32_t popular_areas = 1500;

std::uint64_t period_of(double periods) {
  return static_cast<std::uint64_t>(static_cast<std::int64_t>(std::floor(periods)));
}

}  // namespace

Itinerary::Itinerary(const Workload& workload, const Shape& shape)
    : workload_(workload),
      areas_(areas_in(shape)),
      popularity_(std::min(popular_areas, areas_), 0.9) {}

Trip Itinerary::draw(ClientNumber client, Job job, Duration at, Random& random) const {
  const double seconds = seconds_in(at - workload_.start());
  Trip trip{.edits = !is_view(job),
            .follows_route = job == Job::route_view || job == Job::route_edit};
  const double where = random.unit();
  if (where < 0.65) {
    trip.area = home_area(client, seconds, random);
  } else if (where < 0.95) {
    trip.area = popular_area(seconds, random);
    trip.changes_header = random.chance(0.2);
  } else {
    trip.area = random.below(areas_);
  }

  std::array<std::uint8_t, area_assemblies> deck{};
  std::iota(deck.begin(), deck.end(), 0);
  for (std::uint32_t i = 0; i < trip.assemblies.size(); ++i) {
    std::swap(deck[i], deck[random.between(i, area_assemblies - 1)]);
    trip.assemblies[i] = deck[i];
  }
  trip.opened = random.between(trip.edits ? runs_per_edit : 3, trip.assemblies.size());
  return trip;
}

// Crews move one after another, not all at once.
std::uint32_t Itinerary::home_area(ClientNumber client, double seconds, Random& random) const {
  const std::uint32_t crew = client / crew_size;
  const std::uint32_t crews = (workload_.engineers + crew_size - 1) / crew_size;
  const std::uint64_t stay = period_of(seconds / 90 + static_cast<double>(crew) / crews);
  return Random{workload_.seed, 'h', crew, stay, random.below(homes_per_crew)}.below(areas_);
}

// The ranking changes at 15 s, 75 s and so on.
std::uint32_t Itinerary::popular_area(double seconds, Random& random) const {
  Random ranking{workload_.seed, 'r', period_of((seconds - 15) / 60)};
  const std::uint32_t first = ranking.below(areas_);
  std::uint64_t stride = 0;  // Coprime with the number of areas, so that no area has two ranks.
  while (std::gcd(stride, areas_) != 1) stride = ranking.below(areas_);
  return static_cast<std::uint32_t>((first + popularity_.draw(random) * stride) % areas_);
}

}  // namespace strake::bench
