#pragma once
#include <set>

#include "core/transactions/transactions.hpp"

namespace strake::core {

// Checks, between two of the core's events, that:
//
// 1. A transaction that could go on is due to.
// 2. Each waiter has a timer, or follows someone who will move.
// 3. A cycle of waits lasts only until one of its members ends the turn that it has paused in.
//
// It is a friend of the lock table, and leaves that as it was.
class WaitChecker {
 public:
  // What is wrong, if anything.
  [[nodiscard]] static std::optional<std::string> check(const Transactions& transactions, Time now);

 private:
  static void strike_followers(const Transactions& transactions, std::vector<const Locker*> moving,
                               std::set<std::uint64_t>& asleep);
  [[nodiscard]] static std::string describe(const Transaction& update);
  [[nodiscard]] static bool is_blocked(const Locker& locker);
  [[nodiscard]] static std::vector<Blocker> cycle_through(const Transactions& transactions,
                                                          Locker& locker);
};

}  // namespace strake::core
