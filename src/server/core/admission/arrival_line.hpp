#pragma once
#include <functional>

#include "core/admission/line.hpp"
#include "core/sessions/sessions.hpp"

namespace strake::core {

// Bounds the memory of redo that has yet to be in the log. Once that fills its allowance, large
// commits take turns to send. A turn goes to one commit, or to as many of the largest size as the
// allowance holds. The others are paused by withholding the replies to their parts, since a client
// sends only a few parts ahead, and a large commit begins with an empty one alone.
//
// 1. A commit that has had its turn is never held again.
// 2. The next turn comes when that commit has ended, and the cleaner has made room for another.
// 3. It comes sooner if that commit is slow for any reason but the store. So nobody waits long for
//    a slow link, or for a commit that needs their locks. The turn then goes to twice as many.
class ArrivalLine {
 public:
  ArrivalLine(const Settings& settings, const Store& store, Sessions& sessions)
      : settings_(settings), store_(store), sessions_(sessions) {}

  // S6: counts a part of `bytes` that the transaction is about to add, if there is room. To make
  // room it may have others' large commits aborted.
  using Abort = std::function<void(Transaction&, const Failure&)>;
  [[nodiscard]] bool take(Transaction& transaction, std::size_t bytes, Time now,
                          const Abort& abort);
  // Answers for a part of `bytes` that the transaction has added, now or in its turn.
  void answer(Transaction& transaction, MessageNumber request, std::size_t bytes, Time now);
  // Answers for all of its parts.
  void release(Transaction& transaction, Time now);
  void on_end(Transaction& transaction);

  void on_timer(Time now);
  [[nodiscard]] Time next_timer() const { return held_.empty() ? never : next_look_; }
  [[nodiscard]] LineFigures figures() const { return held_.figures(); }

 private:
  // Says whether `bytes` more now fit within `limit`.
  [[nodiscard]] bool make_room(const Transaction& transaction, std::size_t bytes, std::size_t limit,
                               Time now, const Abort& abort);
  [[nodiscard]] bool is_crowded() const;
  void let_send(Transaction& transaction, MessageNumber request);
  void set_invited(Transaction& transaction, std::size_t bytes) {
    invited_bytes_ += bytes - std::exchange(transaction.admission.invited_bytes, bytes);
  }
  [[nodiscard]] bool turn_is_over(Time now) const;

  const Settings& settings_;
  const Store& store_;
  Sessions& sessions_;

  std::size_t redo_bytes_ = 0;
  std::size_t invited_bytes_ = 0;
  const Transaction* leader_ = nullptr;  // The last that was given its turn, until it ends.
  Line held_;
  Line senders_;     // All that have sent a leading part.
  Time leader_due_;  // After this, the leader is slow.
  std::size_t per_turn_ = 1;
  Time next_look_;
};

}  // namespace strake::core
