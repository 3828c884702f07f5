#pragma once
#include "bench/work/arrivals.hpp"
#include "bench/work/plan.hpp"

namespace strake::bench {

// Plans the transactions of `refit` and `review`, whose clients have no homes. Each works in one
// zone for a while and then moves, and a few zones are far busier than the rest. Shared by threads.
class Zones {
 public:
  Zones(const Workload& workload, Shape shape);

  // Fills an empty plan.
  void plan(Plan& plan, ClientNumber client, Job job, Duration at, Random& random) const;
  [[nodiscard]] std::uint32_t zone_of(ClientNumber client, Duration at) const;
  [[nodiscard]] RunNumber first_run(std::uint32_t zone) const {
    return shape_.catalogue_runs() + zone * zone_runs;
  }

 private:
  [[nodiscard]] std::uint32_t draw_zone(Random& random) const;
  void plan_refit(Plan& plan, std::uint32_t zone, Job job, Random& random) const;
  void plan_review(Plan& plan, std::uint32_t zone, Job job, Random& random) const;

  Workload workload_;
  Shape shape_;
  Zipf ranks_;
  Zipf places_{zone_runs - 1, 0.7};  // Within a zone of `review`.
};

}  // namespace strake::bench
