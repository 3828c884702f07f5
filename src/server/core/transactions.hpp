#pragma once
#include <deque>
#include <map>
#include <memory>

#include "core/callbacks.hpp"
#include "core/space_map.hpp"
#include "core/transaction.hpp"

namespace strake::core {

// The update transactions: takes their locks down the hierarchy, and ends every wait, by breaking
// a deadlock or by overruling a holder whose patience is spent.
//
// Any call that takes a transaction and returns false may have aborted, and so destroyed, it.
class Transactions {
 public:
  Transactions(const Settings& settings, Sessions& sessions, const SpaceMap& space,
               Callbacks& callbacks)
      : settings_(settings), sessions_(sessions), space_(space), callbacks_(callbacks) {}

  Transaction& begin(Session& session, protocol::Begin begin, Time now);
  [[nodiscard]] Transaction* find(std::uint64_t id) const;
  [[nodiscard]] const auto& all() const { return transactions_; }

  // N13: reads from the cache stand unless they have been overwritten in the log.
  [[nodiscard]] bool verify_reads(Transaction& transaction,
                                  std::span<const protocol::PageObjects> reads);
  // Turns them into S locks, before any other transaction runs.
  bool lock_reads(Transaction& transaction, std::span<protocol::PageObjects> reads, Time now);
  void add_step(Transaction& transaction, Transaction::Step step);
  // Takes the first step's locks, and says whether it has them all.
  [[nodiscard]] bool acquire(Transaction& transaction, Time now);
  // Says whether nothing blocks a certifier.
  [[nodiscard]] bool outwait(Transaction& transaction, Time now);

  // Tells the client, and fails the transaction's requests.
  void abort(Transaction& transaction, const Failure& failure);
  // The same, for a transaction whose client knows already.
  void withdraw(Transaction& transaction, const Failure& failure);
  // Releases everything and destroys the transaction.
  void end(Transaction& transaction);

  void wake(std::uint64_t id);
  // A transaction that may be able to go on.
  [[nodiscard]] Transaction* next_runnable();
  void on_timer(Time now);
  [[nodiscard]] Time next_timer() const { return next_review_; }

  [[nodiscard]] LockTable& locks() { return locks_; }
  [[nodiscard]] const LockTable& locks() const { return locks_; }
  [[nodiscard]] std::uint64_t deadlocks() const { return deadlocks_; }
  [[nodiscard]] std::uint64_t overrulings() const { return overrulings_; }

 private:
  [[nodiscard]] SmallVector<Granule, 2> above(Granule granule) const;
  [[nodiscard]] bool covered_from_above(const Transaction& transaction, Granule granule,
                                        const Lock& lock) const;
  [[nodiscard]] bool acquire_one(Transaction& transaction, const Transaction::Wanted& wanted,
                                 Time now);
  [[nodiscard]] bool charge(Transaction& transaction, const Lock& lock);
  void escalate(Transaction& transaction, Granule page);
  void review(Transaction& waiter, Time now);
  void break_deadlock(Transaction& waiter, const std::vector<Blocker>& cycle);
  void overrule(Transaction& holder, const Transaction& waiter, ObjectId object, Time now);

  const Settings& settings_;
  Sessions& sessions_;
  const SpaceMap& space_;
  Callbacks& callbacks_;
  LockTable locks_;
  HashMap<std::uint64_t, std::unique_ptr<Transaction>> transactions_;
  std::uint64_t last_id_ = 0;
  std::deque<std::uint64_t> runnable_;
  std::map<std::uint64_t, Time> reviews_;  // When a waiter can next overrule someone.
  Time next_review_ = never;
  std::uint64_t deadlocks_ = 0;
  std::uint64_t overrulings_ = 0;
};

}  // namespace strake::core
