#pragma once
#include <deque>

#include "core/transactions/transactions.hpp"

namespace strake::core {

// Limits the memory of large commits that are still arriving. Once they fill their allowance, they
// take turns to send. A turn goes to one commit, or to as many of the largest size as the allowance
// holds. The others are paused by withholding the replies to their parts, since a client sends only
// a few parts ahead, and a large commit begins with an empty one alone.
//
// 1. A commit that has had its turn is never held again.
// 2. The next turn comes when that commit has ended, and the cleaner has made room for another.
// 3. It comes sooner if that commit is slow for any reason but the store. So nobody waits long for
//    a slow link, or for a commit that needs their locks. The turn then goes to twice as many.
class LargeCommitQueue {
 public:
  LargeCommitQueue(const Settings& settings, const Store& store, Sessions& sessions,
                   Transactions& transactions)
      : settings_(settings), store_(store), sessions_(sessions), transactions_(transactions) {}

  // Answers for a part of `bytes` that the transaction has taken, now or in its turn.
  void answer(Transaction& transaction, MessageNumber request, std::size_t bytes, Time now);
  // Answers for all of its parts.
  void release(Transaction& transaction, Time now);

  void on_timer(Time now);
  [[nodiscard]] Time next_timer() const { return held_.empty() ? never : next_look_; }

 private:
  [[nodiscard]] bool is_crowded() const;
  void let_send(Transaction& transaction, MessageNumber request);
  [[nodiscard]] bool turn_is_over(Time now) const;

  const Settings& settings_;
  const Store& store_;
  Sessions& sessions_;
  Transactions& transactions_;

  std::deque<std::uint64_t> held_;
  std::optional<std::uint64_t> leader_;  // The last that was given its turn.
  Time leader_due_;                      // After this, it is slow.
  std::size_t per_turn_ = 1;
  Time next_look_;
};

}  // namespace strake::core
