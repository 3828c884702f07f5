#include "bench/run/surveyor.hpp"

#include "bench/model/random.hpp"

namespace strake::bench {

bool Surveyor::samples(const Workload& workload, ClientNumber client) {
  constexpr std::uint32_t sample_size = 200;
  return workload.role(client) != Role::engineer ||
         Random{workload.seed, client, 's'}.below(workload.engineers) < sample_size;
}

std::optional<std::uint64_t> Surveyor::take_lacked() {
  if (sightings_.empty()) return std::nullopt;
  std::uint64_t bytes = 0;
  for (const Sighting& sighting : sightings_) bytes += cache_.take(sighting);
  sightings_.clear();
  return bytes;
}

void Surveyor::begin() {
  if (!meter_) meter_.emplace(counts_system_calls_);
  meter_->begin();
}

Survey Surveyor::end() {
  const Usage usage = meter_.value().end();
  return {take_lacked(), usage};
}

}  // namespace strake::bench
