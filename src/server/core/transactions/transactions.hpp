#pragma once
#include <array>
#include <deque>
#include <map>
#include <memory>

#include "core/allocation/space_map.hpp"
#include "core/locks/callbacks.hpp"
#include "core/transactions/hierarchy.hpp"
#include "core/transactions/load_control.hpp"
#include "core/transactions/transaction.hpp"

namespace strake::core {

[[nodiscard]] std::string describe(ObjectId object);

[[nodiscard]] inline Failure too_many_locks() {
  return {Cause::limit_exceeded,
          "this connection's transactions hold too many locks; use smaller ones, or a view"};
}

// The open update transactions. It acquires their locks from the top of the hierarchy down, and
// sees that every wait ends: it breaks deadlocks, and aborts (*overrules*) a holder that has kept
// another waiting for longer than it may (its *patience*).
//
// Any call that takes a transaction and returns false may have aborted, and so destroyed, it.
class Transactions {
 public:
  Transactions(const Settings& settings, Sessions& sessions, const SpaceMap& space,
               Callbacks& callbacks)
      : settings_(settings), sessions_(sessions), space_(space), callbacks_(callbacks) {}

  Transaction& begin(Session& session, const protocol::Begin& begin, Time now);
  [[nodiscard]] Transaction* find(std::uint64_t id) const;
  [[nodiscard]] const auto& all() const { return transactions_; }

  // N13: reads from the cache stand unless they have been overwritten in the log.
  [[nodiscard]] bool verify_reads(Transaction& transaction,
                                  std::span<const protocol::PageObjects> reads);
  // Turns them into S locks, before any other transaction runs.
  void lock_reads(Transaction& transaction, std::span<protocol::PageObjects> reads, Time now);
  // Grants the wishes in order, as far as there is no need to wait. Says whether that was all.
  [[nodiscard]] bool lock_at_once(Transaction& transaction, Wishes& wishes, Time now);
  // Adds nothing, and says so, if the session would have too many locks.
  [[nodiscard]] bool add_step(Transaction& transaction, Transaction::Step step, Time now);
  // Both in turn, for locks that no request awaits.
  [[nodiscard]] bool lock(Transaction& transaction, Wishes& wishes, Time now);
  // Takes the first step's locks, and says whether it has them all.
  [[nodiscard]] bool acquire(Transaction& transaction, Time now);
  // Decides whether a certifier holds back new readers. It is `settled` once its callbacks are.
  void set_bar(Transaction& certifier, bool settled, Time now);
  // Says whether nothing blocks a certifier.
  [[nodiscard]] bool outwait(Transaction& transaction, Time now);

  // These two are in transactions_expected.cpp. Call the first before adding any step.
  void expect(Transaction& transaction, std::vector<protocol::PageObjects> reads, Time now);
  // Takes back the locks of what it has only expected to read.
  void stop_expecting(Transaction& transaction, Time now);

  // These two are in transactions_absences.cpp.
  [[nodiscard]] bool trade(Transaction& transaction, const protocol::Trade& trade, Time now);
  // K2: gives whoever needs a key absent that the certifier adds a lock in its way. False if the
  // search goes on in a later turn.
  [[nodiscard]] bool guard_absences(Transaction& certifier, Time now);

  // Tells the client, and fails the transaction's requests.
  void abort(Transaction& transaction, const Failure& failure);
  // The same, for a transaction whose client knows already.
  void withdraw(Transaction& transaction, const Failure& failure);
  // Its client has ended it, having seen messages up to `seen`.
  void abandon(Transaction& transaction, const Failure& failure, MessageNumber seen, Time now);
  // Releases everything, and forgets the transaction.
  void end(Transaction& transaction);
  // Those that have ended since the last call. Freeing them takes a while, and needs no latch.
  using Spent = SmallVector<std::unique_ptr<Transaction>, 8>;
  [[nodiscard]] Spent take_spent() { return std::exchange(spent_, {}); }

  void wake(std::uint64_t id);
  // Wakes it with the timer, once the messages that have arrived are served.
  void wake_at(std::uint64_t id, Time when);
  // The session's latest message has taken effect.
  void on_answer(Session& session, Time now);
  // A transaction that may be able to go on.
  [[nodiscard]] Transaction* next_runnable();
  void on_timer(Time now);
  [[nodiscard]] Time next_timer() const {
    return ended_.empty() ? std::min(next_review_, load_control_.next_timer()) : Time{};
  }

  [[nodiscard]] LockTable& locks() { return locks_; }
  [[nodiscard]] const LockTable& locks() const { return locks_; }
  void add_part(Transaction& transaction, Redo part);
  [[nodiscard]] std::size_t redo_bytes() const { return redo_bytes_; }
  [[nodiscard]] std::size_t invited_bytes() const { return invited_bytes_; }
  void set_invited(Transaction& transaction, std::size_t bytes) {
    invited_bytes_ += bytes - std::exchange(transaction.invited_bytes, bytes);
  }
  [[nodiscard]] std::uint64_t deadlocks() const { return deadlocks_; }
  [[nodiscard]] std::uint64_t overrulings() const { return overrulings_; }

 private:
  friend class WaitChecker;  // The simulator's.

  // After more, a reader's patience is too long for it to be let past a certifier.
  static constexpr std::uint32_t quick_retries = 2;

  // What the wasted turns of a granule's queue have lately shown.
  struct Lesson {
    Granule granule;
    Time known_until;
    Duration timeout{};  // After which a client gave up, just as it was granted the lock.
    Duration turn{};     // Twice as long as a holder had, who was overruled.
  };

  [[nodiscard]] Lesson& lesson_of(Granule granule, Time now);

  [[nodiscard]] bool acquire_one(Transaction& transaction, const Transaction::Wanted& wanted,
                                 Time now);
  [[nodiscard]] bool fits(const Transaction& transaction, const Transaction::Step& step) const;
  void queue_step(Transaction& transaction, Transaction::Step step, Time now);
  // Has a waiter give up what its first step has taken, and begin that again. Says
  // whether it did: not after `most` times, nor if it would keep what is `held`.
  [[nodiscard]] bool restart_step(Transaction& holder, std::optional<ObjectId> held, unsigned most,
                                  Time now);
  // As it leaves a queue.
  void note_wait(Transaction& waiter, Time now) const;
  // Brings its session's totals up to date.
  void recount(Transaction& transaction);
  // Frees a turn's worth of what an ended transaction held, and says whether that was all.
  bool clear_away(Transaction& transaction);
  void escalate(Transaction& transaction, Granule page, bool first_lock, Time now);

  // These are in transactions_waits.cpp.
  void review(Transaction& waiter, Time now);
  // These two give the time to look again, which is `now` if the holder has just let go. Nothing
  // means that one of the two must lose.
  [[nodiscard]] std::optional<Time> outwait_holder(const Transaction& waiter,
                                                   const Blocker& blocker, Time now);
  [[nodiscard]] Time outwait_rerun(Transaction& holder, Time since, Granule queue, Time now);
  // For a waiter that runs within the holder.
  void end_wait_within(Transaction& holder, Transaction& waiter, ObjectId object);
  void look_for_deadlock(Transaction& waiter, Time now);
  void break_deadlock(Transaction& waiter, std::vector<Blocker> cycle, Time now);
  // Says whether the blocker has got out of the way, at no cost but its place in the queues.
  [[nodiscard]] bool make_way(const Transaction& waiter, const Blocker& blocker,
                              unsigned most_restarts, Time now);
  void overrule(std::uint64_t id, const Transaction& waiter, ObjectId object, Time now);
  void make_view(Transaction& holder, const Failure& failure, Time now);
  // For a lock that it took at `since`.
  [[nodiscard]] Time patience_spent(const Transaction& holder, Time since) const;
  [[nodiscard]] Time safe_until(Transaction& holder, Time since, const Transaction& waiter,
                                Time now);
  [[nodiscard]] Duration round_trip_allowance(const Transaction& transaction) const;
  [[nodiscard]] bool is_doomed(const Transaction& waiter, Granule granule, Time now) const;
  void ask_for_answer(Session& session, Time now);

  // These are in transactions_expected.cpp.
  // N17: its client may now rely on the lock.
  static void confirm(Transaction& transaction, Granule granule, const ObjectSet& read) {
    if (!transaction.expected.empty()) confirm_expected(transaction, granule, read);
  }
  static void confirm_expected(Transaction& transaction, Granule granule, const ObjectSet& read);
  void review_expecting(Transaction& waiter, Time now);
  // For a holder that only expects to read what another wants. Gives the time to look again.
  [[nodiscard]] Time outwait_expected(Transaction& holder, Time since, Time now);

  // These are in transactions_absences.cpp.
  // While the holder may yet trade the lock that is in the way, gives the time to look again.
  [[nodiscard]] std::optional<Time> ask_to_trade(const Blocker& blocker, const Transaction& waiter,
                                                 Time now);
  [[nodiscard]] bool guard_absences(Transaction& certifier, const PageRedo& redo, Time now);
  [[nodiscard]] bool lock_existence(Transaction& transaction, PageId root, Time now);
  void forget_absences(const Transaction& transaction);
  [[nodiscard]] bool is_of_a_tree(PageId page) const;

  const Settings& settings_;
  Sessions& sessions_;
  const SpaceMap& space_;
  Callbacks& callbacks_;
  LockTable locks_{settings_.longest_patience};
  Hierarchy hierarchy_{settings_, space_, locks_};
  LoadControl load_control_{settings_, locks_};
  HashMap<std::uint64_t, std::unique_ptr<Transaction>> transactions_;
  Spent ended_;  // And not yet cleared away.
  Spent spent_;
  HashMap<tree::KeyPrint, SmallVector<Transaction*, 1>> absences_;
  std::uint64_t last_id_ = 0;
  std::deque<std::uint64_t> runnable_;
  std::map<std::uint64_t, Time> reviews_;  // When a waiter can next overrule someone, or go on.
  Time next_review_ = never;
  std::size_t redo_bytes_ = 0;
  std::size_t invited_bytes_ = 0;
  std::uint64_t deadlocks_ = 0;
  std::uint64_t overrulings_ = 0;
  std::array<Lesson, 251> lessons_{};  // Granules share these, and the latest wins.
};

}  // namespace strake::core
