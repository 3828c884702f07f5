#pragma once
#include <array>

#include <nlohmann/json_fwd.hpp>

#include "bench/work/shared.hpp"
#include "bench/work/workload.hpp"

namespace strake::bench {

using Json = nlohmann::ordered_json;

// Counts waits in buckets that are at most 1/32 wide. Any thread may record at any time.
class Histogram {
 public:
  void record(Duration wait);
  // In a form that add_counts() can merge.
  [[nodiscard]] Json counts() const;

 private:
  std::array<Counter, 1280> buckets_;
  Counter max_;
};

// From Histogram::counts(). The wait that a `share` of them do not exceed, rounded up to the edge
// of its bucket; zero if there are none.
[[nodiscard]] double percentile_ms(const Json& histogram, double share);
[[nodiscard]] std::uint64_t total(const Json& histogram);

}  // namespace strake::bench
