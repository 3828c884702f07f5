#pragma once
#include "core/claims/check_outs.hpp"

namespace strake::core {

[[nodiscard]] Failure no_such_revision(const Revision& wanted);

// Judges commits that make or drop a revision as they enter the log, and writes their redo. It goes
// by the store's table, so each waits until the one before is visible. A refusal would otherwise
// tell of a commit that no list shows yet.
class RevisionRules {
 public:
  explicit RevisionRules(Store& store)
      : store_(store), next_look_(store.revisions().expiries.empty() ? never : Time()) {}

  // Call it anew at each try at the log. One that is granted has been given its redo, which the
  // store has admitted, and must enter the log as `commit`.
  [[nodiscard]] Ruling rule_on(Transaction& transaction, const Peer& peer, CommitNumber commit,
                               CommitNumber visible,
                               std::span<const Transaction* const> partly_logged);

  // When to call take_expired(). Until some client has `committed`, or waits to, a server does not:
  // on an old disk, its commit would have readers stop the true server.
  [[nodiscard]] Time next_look(bool committed) const {
    return committed || awaited_ ? next_look_ : never;
  }
  // One that should be dropped now.
  [[nodiscard]] std::optional<Revision> take_expired(Time now);

 private:
  Store& store_;
  CommitNumber last_order_ = 0;
  Time next_look_;
  bool awaited_ = false;  // A new revision has needed the name or the room of one that has expired.
};

}  // namespace strake::core
