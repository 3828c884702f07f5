#pragma once
#include <deque>

#include "core/commit_times.hpp"
#include "core/publisher.hpp"
#include "core/recent_stubs.hpp"
#include "core/transactions.hpp"
#include "core/write_guard.hpp"

namespace strake::core {

// Takes a transaction from its commit request to its acknowledgement, and owns the log's order.
//
// 1. It takes X locks on all that its redo changes, shared with other adders where it only adds.
// 2. It certifies: it calls back retained locks and outwaits readers.
// 3. Its redo enters the log, a part with each flush, and with the last its S locks go.
// 4. Once that is forced it becomes visible, its C locks go and it is acknowledged.
class Committer {
 public:
  Committer(const Settings& settings, Store& store, Sessions& sessions, Transactions& transactions,
            Callbacks& callbacks, Publisher& publisher, const WriteGuard& guard,
            const SpaceMap& space, RedoRoom& room, Time now);

  // Says whether a large commit has room for its redo. If not, it is woken when it has.
  [[nodiscard]] bool take_room(Transaction& transaction, std::size_t bytes);
  // These say whether the transaction survived.
  bool upload(Transaction& transaction, Redo part, Time now);
  bool commit(Transaction& transaction, MessageNumber request, protocol::Commit commit, Time now);
  // Goes as far as it can, for a transaction that has its X locks.
  void certify(Transaction& transaction, Time now);

  // Why the store cannot take a small record now.
  [[nodiscard]] std::optional<Failure> refusal_to_log();
  void log_extent(ExtentIndex index);
  // Puts one record of changes to the table of entries in the log, or says why it cannot.
  [[nodiscard]] std::optional<Failure> log_entries(std::vector<StoredEntry> entries);
  // Runs `reply` once all that is in the log is forced and visible (S1). A large commit that is
  // only partly there may take long, so it is awaited only if it `concerns` the reply.
  using Concerns = std::function<bool(const Transaction&)>;
  void when_forced(std::function<void()> reply, const Concerns& concerns = {});
  void reply_when_forced(Asker asker, protocol::Reply reply, const Concerns& concerns = {});
  // Whether anything has entered the log since the last call.
  [[nodiscard]] bool take_appended() { return std::exchange(reported_, appended_) != appended_; }

  void on_forced(Forced forced, Time now);
  void on_timer(Time now);
  [[nodiscard]] Time next_timer() const;
  // When every read lease of an earlier epoch has ended.
  [[nodiscard]] Time opens_at() const { return opens_at_; }
  [[nodiscard]] std::uint64_t commits() const { return commits_; }
  [[nodiscard]] const CommitTimes& times() const { return times_; }
  [[nodiscard]] std::optional<std::string> take_slow_commit() { return times_.take_line(); }

 private:
  struct Part {
    LogPosition position;
    Transaction* transaction;
    std::size_t index;
    CommitNumber commit;  // Zero for a leading part.
  };
  struct Deferred {
    std::function<void()> reply;
    LogPosition after;
    std::vector<std::uint64_t> awaited;  // Transactions.
  };
  struct Throttled {
    std::uint64_t transaction;
    Time since;
  };
  using Queue = std::deque<Throttled>;

  [[nodiscard]] std::optional<Failure> refusal(const Transaction& transaction, const Redo& part,
                                               Time now) const;
  [[nodiscard]] std::optional<Failure> refusal_of_revision(const Transaction& transaction) const;
  // Keeps the part in memory, and says whether the transaction survived that.
  bool keep(Transaction& transaction, Redo part, Time now);
  void share_room(Time now);
  [[nodiscard]] bool ready(Transaction& transaction, Time now);
  // Says whether the transaction has stopped waiting for the store.
  bool enter_log(Transaction& transaction, Time now);
  void admit_throttled(Time now);
  void admit_from(Queue& queue, Time now);
  void append(Transaction& transaction, std::size_t index);
  void send_deferred();
  void announce(Transaction& transaction, CommitNumber commit, Time now);

  const Settings& settings_;
  Store& store_;
  Sessions& sessions_;
  Transactions& transactions_;
  Callbacks& callbacks_;
  Publisher& publisher_;
  const WriteGuard& guard_;
  const SpaceMap& space_;
  RedoRoom& room_;

  Time opens_at_;
  CommitNumber last_commit_;
  RecentStubs stubs_{last_commit_};
  LogPosition appended_ = 0;
  LogPosition reported_ = 0;
  LogPosition forced_ = 0;
  std::deque<Part> unforced_;
  std::deque<Deferred> deferred_;
  std::vector<Deferred> awaiting_large_;  // Those whose part of the log is forced.
  // Commits that wait for the store. Those of one part do not wait behind the others.
  Queue throttled_small_;
  Queue throttled_large_;
  Time next_admission_ = never;
  std::uint64_t commits_ = 0;
  CommitTimes times_{sessions_};
};

}  // namespace strake::core
