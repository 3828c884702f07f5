#pragma once
#include "core/transactions/transactions.hpp"

namespace strake::core {

// Keeps a key absent while its leaf is split or merged.
//
// An update proves a key absent by locking its bucket and its leaf's header. Whoever would write
// the header asks for a trade: the lock goes, and the keys are noted instead. A commit that then
// adds such a key, on whatever page, first gives the update a lock on that bucket, and so meets it
// as it would any reader.
//
// The client forgets the keys as it trades them, and hears no answer. So a trade is never declined:
// either its keys are noted, or its update loses all its locks.
class Trades {
 public:
  Trades(const Settings& settings, Sessions& sessions, const SpaceMap& space,
         Transactions& transactions)
      : settings_(settings), sessions_(sessions), space_(space), transactions_(transactions) {}

  // While the holder may yet trade the lock that is in the way, gives the time to look again.
  [[nodiscard]] std::optional<Time> ask_to_trade(const Blocker& blocker, const Transaction& waiter,
                                                 Time now);
  // Says whether the transaction survived.
  [[nodiscard]] bool trade(Transaction& transaction, const protocol::Trade& trade, Time now);
  // K3: notes the keys as if they had been traded for, and says whether the transaction survived.
  [[nodiscard]] bool lock_keys(Transaction& transaction, const protocol::Descent& descent,
                               Time now);
  // Whether a key that has just been noted must be looked for under a lock on its leaf's header.
  [[nodiscard]] bool needs_header(PageId leaf) const;
  // K2: gives whoever needs a key absent that the certifier adds a lock in its way. False if the
  // search goes on in a later turn.
  [[nodiscard]] bool guard_absences(Transaction& certifier, Time now);

 private:
  void note_key(Transaction& transaction, tree::KeyPrint key);
  [[nodiscard]] bool guard_absences(Transaction& certifier, const PageRedo& redo, Time now);
  [[nodiscard]] bool lock_existence(Transaction& transaction, PageId root, Time now);

  const Settings& settings_;
  Sessions& sessions_;
  const SpaceMap& space_;
  Transactions& transactions_;
  LockTable& locks_ = transactions_.locks();
};

}  // namespace strake::core
