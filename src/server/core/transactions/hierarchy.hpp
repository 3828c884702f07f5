#pragma once
#include <algorithm>

#include "core/allocation/space_map.hpp"
#include "core/host/settings.hpp"
#include "core/transactions/transaction.hpp"

namespace strake::core {

// The granules above a page: its file, and the database. Locks on those are *wide*.
//
// An intention lock matters only beside a wide lock, and those are rare. So a transaction's
// intentions stay *implicit* in its page locks until any transaction asks for a wide lock. Then all
// are declared to the lock table, and while that one is open nobody's are implicit.
class Hierarchy {
 public:
  // A transaction with more locks declares its intentions, so that a wide request has little to do.
  static constexpr std::size_t most_implicit_locks = 256;

  Hierarchy(const Settings& settings, const SpaceMap& space, LockTable& locks)
      : settings_(settings), space_(space), locks_(locks) {}

  void on_begin(Transaction& transaction);
  void on_end(Transaction& transaction);
  // Before it asks for a wide lock.
  void on_wide_request(Transaction& transaction, Time now);

  // Whether it can lock so many more pages with no look at what is above them.
  [[nodiscard]] bool may_ignore(const Transaction& transaction, std::size_t pages) const {
    constexpr std::size_t fewest_intentions = 2;
    return transaction.above.implicit_at &&
           transaction.lock_count() + fewest_intentions + pages <
               std::min(most_implicit_locks, settings_.locks_before_files);
  }
  // Calls `take(Granule, Lock)` for the intention locks that `lock` needs, until one fails.
  template <class Take>
  bool intend(Transaction& transaction, Granule granule, const Lock& lock, Time now, Take take) {
    if (may_ignore(transaction, 1)) return true;
    if (transaction.above.implicit_at) declare(transaction, now);
    const auto parents = above(granule);
    if (parents.empty()) return true;
    const Transaction::Intention intention{parents.back(), !lock.read.empty(), !lock.write.empty()};
    if (intention == transaction.above.intended) return true;
    const Lock needed = lock.intention();
    if (!std::ranges::all_of(parents, [&](Granule parent) { return take(parent, needed); }))
      return false;
    transaction.above.intended = intention;
    return true;
  }
  // It has no intention on a page's file if it locked the page before that belonged to one.
  [[nodiscard]] bool lacks_intention(const Transaction& transaction, Granule granule,
                                     const Lock& lock) const;
  // Whether a wide lock of its own does for `lock`.
  [[nodiscard]] bool covers(const Transaction& transaction, Granule granule,
                            const Lock& lock) const;
  // The granule that it should now lock for reading, in place of more pages like the one that it
  // has just read.
  [[nodiscard]] std::optional<Granule> escalation(Transaction& transaction, Granule page,
                                                  bool first_lock) const;

 private:
  [[nodiscard]] SmallVector<Granule, 2> above(Granule granule) const;
  void declare(Transaction& transaction, Time now);
  void unlist(Transaction& transaction);

  const Settings& settings_;
  const SpaceMap& space_;
  LockTable& locks_;
  std::vector<Transaction*> implicit_;
  std::size_t wide_ = 0;  // Open transactions that have asked for a wide lock.
};

}  // namespace strake::core
