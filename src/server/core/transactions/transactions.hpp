#pragma once
#include <deque>
#include <memory>
#include <queue>

#include "core/admission/admission_control.hpp"
#include "core/allocation/space_map.hpp"
#include "core/locks/callbacks.hpp"
#include "core/transactions/absence_table.hpp"
#include "core/transactions/hierarchy.hpp"
#include "core/transactions/transaction.hpp"

namespace strake::core {

[[nodiscard]] std::string describe(ObjectId object);

[[nodiscard]] inline Failure too_many_locks() {
  return {Cause::limit_exceeded,
          "this connection's transactions hold too many locks; use smaller ones, or a view"};
}

[[nodiscard]] inline bool is_of_a_tree(const SpaceMap& space, PageId page) {
  return space.exists(extent_of(page)) && space[extent_of(page)].file == tree_file;
}

// The open update transactions, from their beginning to their end. It takes their locks, and knows
// which of them can go on. Waits decides what becomes of one that cannot.
//
// Any call that takes a transaction and returns false may have aborted it. One that has ended stays
// in memory until take_spent().
class Transactions {
 public:
  // After more, a reader's patience is too long for it to be let past a certifier.
  static constexpr std::uint32_t quick_retries = 2;

  enum class Progress : std::uint8_t {
    granted,
    paused,   // It will be woken.
    blocked,  // It has queued for a lock.
  };

  Transactions(const Settings& settings, Sessions& sessions, const SpaceMap& space,
               Callbacks& callbacks, LockTable& locks, AdmissionControl& admission)
      : settings_(settings),
        sessions_(sessions),
        space_(space),
        callbacks_(callbacks),
        locks_(locks),
        admission_(admission) {}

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
  // Takes the first step's locks.
  [[nodiscard]] Progress acquire(Transaction& transaction, Time now);
  void leave_queue(Transaction& waiter, Time now);
  // Has a waiter give up what its first step has taken, and begin that again. Says
  // whether it did: not after `most` times, nor if it would keep what is `held`.
  [[nodiscard]] bool restart_step(Transaction& holder, std::optional<ObjectId> held, unsigned most,
                                  Time now);
  // Brings its session's totals up to date.
  static void recount(Transaction& transaction);
  [[nodiscard]] Duration round_trip_allowance(const Transaction& transaction) const;

  // These two are in transactions_expected.cpp. Call the first before adding any step.
  void expect(Transaction& transaction, std::vector<protocol::PageObjects> reads, Time now);
  // Takes back the locks of what it has only expected to read.
  void stop_expecting(Transaction& transaction, Time now);

  // Tells the client, and fails the transaction's requests.
  void abort(Transaction& transaction, const Failure& failure);
  // The same, for a transaction whose client knows already.
  void withdraw(Transaction& transaction, const Failure& failure);
  // The same, but its client reads on in a view.
  void make_view(Transaction& holder, const Failure& failure, Time now);
  // Releases everything, and forgets the transaction.
  void end(Transaction& transaction);
  // Those that have ended since the last call. Freeing them takes a while, and needs no latch.
  using Spent = SmallVector<std::unique_ptr<Transaction>, 8>;
  [[nodiscard]] Spent take_spent() { return std::exchange(spent_, {}); }

  void wake(std::uint64_t id);
  // Call when its locks have changed while it may be waiting. Others may wait for one that it has
  // gained (C14), and one that it has lost may have let it pass others. Either can close a cycle.
  void search_again(Transaction& transaction);
  // Wakes it with the timer, once the messages that have arrived are served.
  void wake_at(std::uint64_t id, Time when);
  // Somebody waits for its locks, so it must not wait for a seat.
  void start_now(Transaction& holder);
  // A transaction that may be able to go on.
  [[nodiscard]] Transaction* next_runnable(Time now);
  void on_timer(Time now);
  [[nodiscard]] Time next_timer() const {
    if (!ended_.empty()) return {};
    return reviews_.empty() ? never : reviews_.top().first;
  }

  [[nodiscard]] LockTable& locks() { return locks_; }
  [[nodiscard]] const LockTable& locks() const { return locks_; }
  [[nodiscard]] AbsenceTable& absences() { return absences_; }

 private:
  using Review = std::pair<Time, std::uint64_t>;

  [[nodiscard]] bool acquire_one(Transaction& transaction, const Transaction::Wanted& wanted,
                                 Time now);
  [[nodiscard]] bool fits(const Transaction& transaction, const Transaction::Step& step) const;
  void queue_step(Transaction& transaction, Transaction::Step step, Time now);
  // As it leaves a queue.
  void note_wait(Transaction& waiter, Time now) const;
  // Frees a turn's worth of what an ended transaction held, and says whether that was all.
  bool clear_away(Transaction& transaction);
  void escalate(Transaction& transaction, Granule page, bool first_lock, Time now);

  // N17: its client may now rely on the lock.
  static void confirm(Transaction& transaction, Granule granule, const ObjectSet& read) {
    if (!transaction.expected.empty()) confirm_expected(transaction, granule, read);
  }
  static void confirm_expected(Transaction& transaction, Granule granule, const ObjectSet& read);

  const Settings& settings_;
  Sessions& sessions_;
  const SpaceMap& space_;
  Callbacks& callbacks_;
  LockTable& locks_;
  AdmissionControl& admission_;
  Hierarchy hierarchy_{settings_, space_, locks_};
  HashMap<std::uint64_t, std::unique_ptr<Transaction>> transactions_;
  Spent ended_;  // And not yet cleared away.
  Spent spent_;
  AbsenceTable absences_;
  std::uint64_t last_id_ = 0;
  std::deque<std::uint64_t> runnable_;
  // When a waiter can next overrule someone, or go on. Those that differ from its own are outdated.
  std::priority_queue<Review, std::vector<Review>, std::greater<>> reviews_;
};

}  // namespace strake::core
