#pragma once
#include <strake/waits.hpp>

#include "bench/measure/histogram.hpp"

namespace strake::bench {

// Where the time of transactions went, kept apart by how long they took, so that the slowest can be
// told from the typical. Any thread may add at any time.
class Breakdown {
 public:
  // `late` is how long after its scheduled start it began, and `wait` how long after that start it
  // ended. `waits` are those of its last attempt.
  void add(Duration late, Duration wait, const Waits& waits);
  // In a form that add_counts() can merge.
  [[nodiscard]] Json counts() const;

 private:
  static constexpr std::size_t phases = 7;
  struct Class {
    Counter transactions, reruns;
    std::array<Counter, phases> nanoseconds;
  };

  std::array<Histogram, phases> by_phase_;
  std::array<Class, 320> by_wait_;  // Eight for each doubling of the wait.
};

// From Breakdown::counts(). For each phase: its percentiles, and its mean in the fastest 90% and in
// the slowest 1% of the transactions.
[[nodiscard]] Json summarize_breakdown(const Json& counts);

}  // namespace strake::bench
