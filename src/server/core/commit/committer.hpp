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
#include "core/transactions/waits.hpp"

namespace strake::core {

// Takes a transaction from its commit request to its acknowledgement, and owns the log's order.
//
// 1. It takes X locks on all that its redo changes.
// 2. It certifies: it calls back retained locks and outwaits readers.
// 3. Its redo enters the log, a part with each flush, and with the last its S locks go.
// 4. Once that is forced it becomes visible, its C locks go and it is acknowledged.
//
// A commit that the store cannot take yet waits in the LogLine. One that waits for a page of its
// own does not, and asks again by itself.
class Committer {
 public:
  struct Collaborators {
    Store& store;
    Sessions& sessions;
    AdmissionControl& admission;
    Transactions& transactions;
    Trades& trades;
    Waits& waits;
    Callbacks& callbacks;
    Publisher& publisher;
    const ClaimTable& claims;
    CheckOuts& check_outs;
    const SpaceMap& space;
  };

  Committer(const Settings& settings, const Collaborators& parts, Time now);

  // These say whether the transaction survived.
  bool add_part(Transaction& transaction, Redo part, Time now);
  bool commit(Transaction& transaction, MessageNumber request, protocol::Commit commit, Time now);
  // Goes as far as it can, for a transaction that has its X locks.
  void certify(Transaction& transaction, Time now);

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

  // The sessions that made the commits after `after`, which `forced` is about to make visible.
  [[nodiscard]] std::vector<SessionId> authors(CommitNumber after, const Forced& forced) const {
    std::vector<SessionId> found;
    for (const Part& part : unforced_) {
      if (part.commit > after && part.position <= forced.through)
        found.push_back(part.transaction->session);
    }
    return found;
  }
  void on_forced(Forced forced, Time now);
  void on_timer(Time now);
  [[nodiscard]] Time next_timer() const {
    return std::min(aside_.next_timer(), revisions_.next_look(has_writers()));
  }
  [[nodiscard]] std::optional<Revision> take_expired_revision(Time now) {
    return now >= revisions_.next_look(has_writers()) ? revisions_.take_expired(now) : std::nullopt;
  }
  [[nodiscard]] std::uint64_t commits() const { return commits_; }
  [[nodiscard]] const CommitTimes& times() const { return times_; }
  [[nodiscard]] std::optional<std::string> take_slow_commit() { return times_.take_line(); }

 private:
  // A full disk may let no client commit until a revision has expired.
  [[nodiscard]] bool has_writers() const {
    return commits_ > 0 || admission_.log.has_refused_for_room();
  }

  struct Part {
    LogPosition position;
    Transaction* transaction;
    std::size_t index;
    CommitNumber commit;  // Zero for a leading part.
  };

  [[nodiscard]] bool ready(Transaction& transaction, Time now);
  [[nodiscard]] bool is_behind_a_measurement(const Transaction& transaction);
  [[nodiscard]] bool is_batch_of_upload(const Transaction& transaction) const;
  [[nodiscard]] Ruling admit(Transaction& transaction);
  // Says whether the transaction has stopped waiting for room in the store.
  bool enter_log(Transaction& transaction, Time now);
  // For a certifier that is about to enter the log.
  void plan_handover(const Transaction& transaction, Time now);
  void advance_line(Time now);
  void append(Transaction& transaction, std::size_t index);
  void announce(Transaction& transaction, CommitNumber commit, Time now);
  void finish(Transaction& transaction);

  const Settings& settings_;
  Store& store_;
  Sessions& sessions_;
  AdmissionControl& admission_;
  Transactions& transactions_;
  Trades& trades_;
  Waits& waits_;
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
  Polling aside_;  // Those that wait for their pages.
  // The oldest commit that waits for each nearly full page to be measured. Younger ones do not pass
  // it there, or the measurement might never hold.
  HashMap<PageId, std::uint64_t> measured_for_;
  std::uint64_t successor_ = 0;  // The transaction that the log was last told to expect.
  std::uint64_t commits_ = 0;
  CommitTimes times_{sessions_};
};

}  // namespace strake::core
