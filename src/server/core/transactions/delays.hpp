#pragma once
#include <vector>

#include "base/time.hpp"

namespace strake::core {

// The time that a transaction has lately lost in queues and on the network, and so could not use
// for its own work.
class Delays {
 public:
  // Forgets those that ended more than `memory` ago.
  void add(Time from, Duration length, Duration memory) {
    // Requests that travel together share their delay.
    if (length < shortest || (!delays_.empty() && from < delays_.back().to)) return;
    std::erase_if(delays_, [&](const Delay& delay) { return from - delay.to > memory; });
    delays_.push_back({from, from + length});
  }

  [[nodiscard]] Duration since(Time start) const {
    Duration sum{};
    for (const auto [from, to] : delays_) sum += std::max(to, start) - std::max(from, start);
    return sum;
  }

 private:
  static constexpr Duration shortest = std::chrono::milliseconds(1);
  struct Delay {
    Time from;
    Time to;
  };
  std::vector<Delay> delays_;
};

}  // namespace strake::core
