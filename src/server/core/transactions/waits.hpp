#pragma once
#include <array>

#include "core/transactions/trades.hpp"

namespace strake::core {

// Sees that every wait for a lock ends. It breaks deadlocks, and aborts (*overrules*) a holder that
// has kept another waiting for longer than it may (its *patience*, which the manual calls grace).
class Waits {
 public:
  Waits(const Settings& settings, Sessions& sessions, Transactions& transactions, Trades& trades,
        Callbacks& callbacks)
      : settings_(settings),
        sessions_(sessions),
        transactions_(transactions),
        trades_(trades),
        callbacks_(callbacks) {}

  // For a transaction that is blocked. It may be aborted.
  void review(Transaction& waiter, Time now);
  // Before a waiter asks again for its lock.
  void stand_aside_if_doomed(Transaction& waiter, Time now);
  // Decides whether a certifier holds back new readers. It is `settled` once its callbacks are.
  void set_bar(Transaction& certifier, bool settled, Time now);
  // Says whether nothing blocks it. If something does, it may be aborted.
  [[nodiscard]] bool outwait(Transaction& certifier, Time now);
  // Its client has ended it, having seen messages up to `seen`.
  void abandon(Transaction& transaction, const Failure& failure, MessageNumber seen, Time now);
  // The session's latest message has taken effect.
  void on_answer(Session& session, Time now);

  [[nodiscard]] std::uint64_t deadlocks() const { return deadlocks_; }
  [[nodiscard]] std::uint64_t overrulings() const { return overrulings_; }

 private:
  // What the wasted turns of a granule's queue have lately shown.
  struct Lesson {
    Granule granule;
    Time known_until;
    Duration timeout{};  // After which a client gave up, just as it was granted the lock.
    Duration turn{};     // Twice as long as a holder had, who was overruled.
  };

  [[nodiscard]] Lesson& lesson_of(Granule granule, Time now);
  // These four give the time to look again, which is `now` if the holder has just let go. Nothing
  // means that one of the two must lose.
  [[nodiscard]] std::optional<Time> outwait_holder(const Transaction& waiter,
                                                   const Blocker& blocker, Time now);
  [[nodiscard]] std::optional<Time> outwait_commit(const Transaction& waiter,
                                                   const Blocker& blocker, Time now) const;
  [[nodiscard]] Time outwait_rerun(Transaction& holder, Time since, Granule queue, Time now);
  // For a holder that only expects to read what another wants.
  [[nodiscard]] Time outwait_expected(Transaction& holder, Time since, Time now);
  // The page at which a commit waits for a client that does not answer its callback.
  [[nodiscard]] std::optional<PageId> stuck_at(const Transaction& commit, Time now) const;
  void review_expecting(Transaction& waiter, Time now);
  // For a waiter that runs within the holder.
  void end_wait_within(Transaction& holder, Transaction& waiter, ObjectId object);
  void look_for_deadlock(Transaction& waiter, Time now);
  void break_deadlock(Transaction& waiter, std::vector<Blocker> cycle, Time now);
  // Says whether the blocker has got out of the way, at no cost but its place in the queues.
  [[nodiscard]] bool make_way(const Transaction& waiter, const Blocker& blocker,
                              unsigned most_restarts, Time now);
  void overrule(std::uint64_t id, const Transaction& waiter, ObjectId object, Time now);
  void overrule_commit(Transaction& commit, const Transaction& waiter, ObjectId object, Time now);
  // For a lock that it took at `since`.
  [[nodiscard]] Time patience_spent(const Transaction& holder, Time since) const;
  [[nodiscard]] Time safe_until(Transaction& holder, Time since, const Transaction& waiter,
                                Time now);
  [[nodiscard]] bool is_doomed(const Transaction& waiter, Granule granule, Time now) const;
  void ask_for_answer(Session& session, Time now);

  const Settings& settings_;
  Sessions& sessions_;
  Transactions& transactions_;
  Trades& trades_;
  Callbacks& callbacks_;
  LockTable& locks_ = transactions_.locks();
  std::uint64_t deadlocks_ = 0;
  std::uint64_t overrulings_ = 0;
  std::array<Lesson, 251> lessons_{};  // Granules share these, and the latest wins.
};

}  // namespace strake::core
