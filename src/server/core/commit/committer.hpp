#pragma once
#include <algorithm>
#include <deque>

#include "core/claims/check_outs.hpp"
#include "core/claims/claim_table.hpp"
#include "core/commit/commit_times.hpp"
#include "core/commit/deferred_replies.hpp"
#include "core/commit/publisher.hpp"
#include "core/revisions/revision_rules.hpp"
#include "core/transactions/polling.hpp"
#include "core/transactions/transactions.hpp"

namespace strake::core {

// Takes a transaction from its commit request to its acknowledgement, and owns the log's order.
//
// 1. It takes X locks on all that its redo changes.
// 2. It certifies: it calls back retained locks and outwaits readers.
// 3. Its redo enters the log, a part with each flush, and with the last its S locks go.
// 4. Once that is forced it becomes visible, its C locks go and it is acknowledged.
//
// Commits that the store cannot take yet wait in two queues. Small ones pass the large ones,
// until a large one has had its turn for a while and still finds no room. One that waits for a
// page of its own is in neither queue, and asks again by itself.
class Committer {
 public:
  Committer(const Settings& settings, Store& store, Sessions& sessions, Transactions& transactions,
            Callbacks& callbacks, Publisher& publisher, const ClaimTable& claims,
            CheckOuts& check_outs, const SpaceMap& space, Time now);

  // These say whether the transaction survived.
  bool add_part(Transaction& transaction, Redo part, Time now);
  bool commit(Transaction& transaction, MessageNumber request, protocol::Commit commit, Time now);
  // Goes as far as it can, for a transaction that has its X locks.
  void certify(Transaction& transaction, Time now);

  // Calls `log` once the store can take a small record, or else tells the requester why it cannot.
  void when_log_has_room(Requester requester, std::function<void()> log, Time now);
  // Whether no client can still trust a page or a claim from an earlier epoch.
  [[nodiscard]] bool is_open(Time now) const { return now >= opens_at_; }
  void log_extent(ExtentIndex index);
  LogPosition log_accounts(const AccountRecord& record);
  // Whether a commit that is only partly in the log may be that account's.
  [[nodiscard]] bool may_be_logging_for(std::string_view account) const;
  // Runs `reply` once all that is in the log is forced and visible (S1), but for large commits
  // that are only partly in it and do not concern the reply.
  using Concerns = DeferredReplies::Concerns;
  void when_forced(std::function<void()> reply, const Concerns& concerns = {}) {
    deferred_.add(std::move(reply), concerns);
  }
  void reply_when_forced(Requester requester, protocol::Reply reply, const Concerns& concerns = {});
  // Whether anything has entered the log since the last call.
  [[nodiscard]] bool take_appended() {
    return std::exchange(reported_, deferred_.appended()) != deferred_.appended();
  }

  void on_forced(Forced forced, Time now);
  void on_timer(Time now);
  [[nodiscard]] Time next_timer() const { return std::min(queues_due(), aside_.next_timer()); }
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
  struct Throttled {
    std::uint64_t transaction;
    Time since;
  };
  struct SmallRecord {
    Requester requester;
    std::function<void()> log;
    Time since;
  };
  using Queue = std::deque<Throttled>;

  [[nodiscard]] std::optional<Failure> refusal(const Transaction& transaction, const Redo& part,
                                               Time now) const;
  // Says whether `bytes` more of its redo may wait for the log. It may abort others' large commits.
  [[nodiscard]] bool make_room(const Transaction& transaction, std::size_t bytes, Time now);
  [[nodiscard]] Time queues_due() const {
    return small_.empty() && large_.empty() && small_records_.empty() ? never : next_admission_;
  }
  [[nodiscard]] bool small_may_pass(Time now) const;
  [[nodiscard]] bool ready(Transaction& transaction, Time now);
  // Between two tries at admission.
  [[nodiscard]] Duration pause_for(const Transaction& transaction) const;
  [[nodiscard]] bool is_behind_a_measurement(const Transaction& transaction);
  [[nodiscard]] bool is_batch_of_upload(const Transaction& transaction) const;
  [[nodiscard]] Ruling admit(Transaction& transaction);
  // Says whether the transaction has stopped waiting for room in the store.
  bool enter_log(Transaction& transaction, Time now);
  // For a certifier that is about to enter the log.
  void plan_handover(const Transaction& transaction, Time now);
  void admit_throttled(Time now);
  void admit_small_records(Time now);
  void admit_from(Queue& queue, Time now);
  void append(Transaction& transaction, std::size_t index);
  void announce(Transaction& transaction, CommitNumber commit, Time now);
  void finish(Transaction& transaction);

  const Settings& settings_;
  Store& store_;
  Sessions& sessions_;
  Transactions& transactions_;
  Callbacks& callbacks_;
  Publisher& publisher_;
  const ClaimTable& claims_;
  CheckOuts& check_outs_;
  const SpaceMap& space_;
  RevisionRules revisions_{store_};

  Time opens_at_;  // By then, every read lease of an earlier epoch has ended.
  CommitNumber last_commit_;
  std::deque<Part> unforced_;
  DeferredReplies deferred_;
  LogPosition reported_ = 0;
  Queue small_;
  Queue large_;
  std::deque<SmallRecord> small_records_;
  Polling aside_;  // Those that wait for their pages.
  // The oldest commit that waits for each nearly full page to be measured. Younger ones do not pass
  // it there, or the measurement might never hold.
  HashMap<PageId, std::uint64_t> measured_for_;
  Time large_logged_;  // When a part of a large commit was last forced.
  Time next_admission_;
  Time next_large_admission_;
  std::uint64_t successor_ = 0;  // The transaction that the log was last told to expect.
  std::uint64_t commits_ = 0;
  CommitTimes times_{sessions_};
};

}  // namespace strake::core
