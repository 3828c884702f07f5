#pragma once
#include "bench/measure/costs.hpp"
#include "bench/work/ideal_cache.hpp"

namespace strake::bench {

// Measures the transactions of one client of the sample, on its thread.
class Surveyor {
 public:
  // The sample is about 200 engineers, and all the clients with other roles.
  [[nodiscard]] static bool samples(const Workload& workload, ClientNumber client);

  explicit Surveyor(bool counts_system_calls) : counts_system_calls_(counts_system_calls) {}

  // Where the client is to report what it reads and writes.
  [[nodiscard]] std::vector<Sighting>& sightings() { return sightings_; }

  // What the client lacked of all that it has reported since the last call, if it has reported.
  std::optional<std::uint64_t> take_lacked();

  // Around a transaction, always on the same thread.
  void begin();
  [[nodiscard]] Survey end();

 private:
  IdealCache cache_{client_cache_bytes};
  std::vector<Sighting> sightings_;
  bool counts_system_calls_;
  std::optional<ThreadMeter> meter_;
};

}  // namespace strake::bench
