#pragma once
#include <deque>

#include "core/claim_table.hpp"
#include "core/transactions.hpp"
#include "core/watch_table.hpp"

namespace strake::core {

// Takes a transaction from its commit request to its acknowledgement, and owns the log's order.
//
// 1. It takes X locks on all that its redo changes.
// 2. It certifies: it calls back retained locks and outwaits readers.
// 3. Its redo enters the log, a part with each flush, and with the last its S locks go.
// 4. Once that is forced it becomes visible, its C locks go and it is acknowledged.
class Committer {
 public:
  Committer(const Settings& settings, Store& store, Host& host, Sessions& sessions,
            Transactions& transactions, Callbacks& callbacks, Caches& caches,
            const ClaimTable& claims, const SpaceMap& space, WatchTable& watches, Time now);

  // These say whether the transaction survived.
  bool upload(Transaction& transaction, Redo part, Time now);
  bool commit(Transaction& transaction, MessageNumber request, protocol::Commit commit, Time now);
  // Goes as far as it can, for a transaction that has its X locks.
  void certify(Transaction& transaction, Time now);

  // Why the store cannot take a small record now.
  [[nodiscard]] std::optional<Failure> refusal_to_log();
  // Whether no client can still trust a page or a claim from an earlier epoch.
  [[nodiscard]] bool is_open(Time now) const { return now >= opens_at_; }
  void log_extent(ExtentIndex index);
  // Sends the reply once all that has begun to enter the log is forced and visible (S1).
  void reply_when_forced(Asker asker, protocol::Reply reply, Outgoing rest = {});

  void on_forced(Forced forced, Time now);
  void on_timer(Time now);
  [[nodiscard]] Time next_timer() const { return throttled_.empty() ? never : next_admission_; }
  [[nodiscard]] std::uint64_t commits() const { return commits_; }

 private:
  struct Part {
    LogPosition position;
    LogPosition first;  // Of the transaction's first part.
    Transaction* transaction;
    std::size_t index;
    CommitNumber commit;  // Zero for a leading part.
  };
  struct Deferred {
    Asker asker;
    protocol::Reply reply;
    Outgoing rest;
    LogPosition after;
  };
  struct Throttled {
    std::uint64_t transaction;
    Time since;
  };

  [[nodiscard]] std::optional<Failure> refusal(const Transaction& transaction, const Redo& part,
                                               Time now) const;
  [[nodiscard]] bool ready(Transaction& transaction, Time now);
  // Says whether the transaction has stopped waiting for the store.
  bool enter_log(Transaction& transaction, Time now);
  void admit_throttled(Time now);
  void append(Transaction& transaction, std::size_t index, LogPosition first);
  void send_deferred();
  void publish(Transaction& transaction, CommitNumber commit, Time now);

  const Settings& settings_;
  Store& store_;
  Host& host_;
  Sessions& sessions_;
  Transactions& transactions_;
  Callbacks& callbacks_;
  Caches& caches_;
  const ClaimTable& claims_;
  const SpaceMap& space_;
  WatchTable& watches_;

  Time opens_at_;  // By then, every read lease of an earlier epoch has ended.
  CommitNumber last_commit_;
  LogPosition appended_ = 0;
  LogPosition forced_ = 0;
  std::deque<Part> unforced_;
  std::deque<Deferred> deferred_;
  std::deque<Throttled> throttled_;
  Time next_admission_;
  std::uint64_t commits_ = 0;
};

}  // namespace strake::core
