#pragma once
#include "bench/model/area.hpp"
#include "bench/work/arrivals.hpp"
#include "bench/work/plan.hpp"

namespace strake::bench {

// Where the crews of `roam` go. Shared by threads.
//
// A crew is five clients with three home areas, and it moves on every 90 s. 65% of its work is at
// home, 30% in areas that are popular with everyone, and 5% anywhere.
class Itinerary {
 public:
  Itinerary(const Workload& workload, const Shape& shape);

  [[nodiscard]] Trip draw(ClientNumber client, Job job, Duration at, Random& random) const;

 private:
  [[nodiscard]] std::uint32_t home_area(ClientNumber client, double seconds, Random& random) const;
  [[nodiscard]] std::uint32_t popular_area(double seconds, Random& random) const;

  Workload workload_;
  std::uint32_t areas_;
  Zipf popularity_;
};

}  // namespace strake::bench
