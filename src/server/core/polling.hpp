#pragma once
#include <deque>

#include "core/transactions.hpp"

namespace strake::core {

// Wakes transactions that must ask again by themselves. They take turns, a few in each interval, so
// a crowd of them costs the core no more than those few do.
class Polling {
 public:
  Polling(Transactions& transactions, Duration interval)
      : transactions_(transactions), interval_(interval) {}

  // Wakes it once, and no sooner than `pause` from now.
  void add(const Transaction& transaction, Duration pause, Time now);
  void on_timer(Time now);
  [[nodiscard]] Time next_timer() const { return turns_.empty() ? never : next_; }

 private:
  Transactions& transactions_;
  Duration interval_;
  std::deque<std::uint64_t> turns_;
  HashMap<std::uint64_t, Time> due_;  // Of each of those.
  Time next_;
};

}  // namespace strake::core
