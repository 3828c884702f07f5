#pragma once
#include <sched.h>

#include <atomic>

#include "base/latencies.hpp"

namespace strake {

// Latencies that any thread may add to. Each CPU counts in cache lines of its own.
class SharedLatencies {
 public:
  void add(Duration wait) {
    Stripe& stripe = stripes_[static_cast<unsigned>(sched_getcpu()) % stripes_.size()];
    stripe.counts[Latencies::bucket_of(wait)].fetch_add(1, std::memory_order_relaxed);
    stripe.total.fetch_add(wait.count(), std::memory_order_relaxed);
  }

  [[nodiscard]] Latencies sum() const {
    Latencies sum;
    for (const Stripe& stripe : stripes_) {
      for (std::size_t i = 0; i < sum.counts.size(); ++i) sum.counts[i] += stripe.counts[i];
      sum.total += Duration(stripe.total);
    }
    return sum;
  }

 private:
  struct alignas(64) Stripe {
    std::atomic<Duration::rep> total = 0;
    std::array<std::atomic<std::uint64_t>, Latencies::bounded + 1> counts{};
  };

  std::array<Stripe, 32> stripes_;
};

}  // namespace strake
