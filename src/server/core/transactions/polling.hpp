#pragma once
#include <deque>

#include "core/transactions/transactions.hpp"

namespace strake::core {

// Retries transactions that wait for something which sends no event. It wakes only a few in each
// interval, in turn, so the cost to the core does not grow with their number.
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
