#pragma once
#include "core/claims/check_outs.hpp"

namespace strake::core {

[[nodiscard]] Failure no_such_revision(const Revision& wanted);

// Judges commits that make or drop a revision as they enter the log, and writes their redo. It goes
// by the store's table, so each waits until the one before has been forced.
class RevisionRules {
 public:
  explicit RevisionRules(Store& store) : store_(store) {}

  // Call it anew at each try at the log. One that is granted has been given its redo, which the
  // store has admitted, and must enter the log as `commit`.
  [[nodiscard]] Ruling rule_on(Transaction& transaction, const Peer& peer, CommitNumber commit,
                               std::span<const Transaction* const> partly_logged);

 private:
  Store& store_;
  CommitNumber last_order_ = 0;
};

}  // namespace strake::core
