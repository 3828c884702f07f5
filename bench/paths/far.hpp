#pragma once
#include "bench/measure/costs.hpp"
#include "bench/paths/lab.hpp"
#include "bench/run/relay.hpp"

namespace strake::bench {

// The lab's server, as a client 30 ms away sees it.
class FarSite {
 public:
  static constexpr std::size_t slow_link = 50'000'000 / 8;

  explicit FarSite(const Lab& lab, std::size_t bytes_per_second = 0)
      : relay_(lab.url(), std::chrono::milliseconds(lab.quick() ? 1 : 30), bytes_per_second) {}

  [[nodiscard]] Database connect(Options options = {}) const {
    return Database::connect(relay_.url(), std::move(options));
  }

 private:
  Relay relay_;
};

struct Outlay {
  double seconds = 0;
  Traffic traffic;

  [[nodiscard]] static Outlay of(Database& database, const std::function<void()>& body) {
    const Counters before = database.counters();
    const auto began = Clock::now();
    body();
    return {seconds_in(Clock::now() - began), Traffic::between(before, database.counters())};
  }
};

}  // namespace strake::bench
