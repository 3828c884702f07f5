#pragma once
#include <list>

#include "core/host/settings.hpp"
#include "core/transactions/transaction.hpp"

namespace strake::core {

// Admission control, against lock thrashing. If every queued update started at once, each write to
// an object that most of them read would wait for them all, and make most of them run again. Those
// reruns would keep the server overloaded. This affects only speed, never results.
//
// 1. A page is jammed when a crowd of updates that hold or await it are all stalled.
// 2. An update that holds nothing, and asks for a jammed page, waits in one line. The page counts
//    as jammed for as long as any waits there for it.
// 3. The line moves a little in each turn of the timer, so no faster than the server serves those
//    that have started. While many are stalled it only creeps.
// 4. Reruns go first, but pass nobody who has waited a second. So each wait has a bound.
class LoadControl {
 public:
  LoadControl(const Settings& settings, const LockTable& locks)
      : settings_(settings), locks_(locks) {}

  [[nodiscard]] bool may_hold_back(const Transaction& transaction) const {
    return (locks_.stalled() >= settings_.jam || !line_.empty()) && transaction.lock_count() == 0;
  }
  // For a transaction that has a step to take. Says whether it waits in the line.
  [[nodiscard]] bool holds_back(Transaction& transaction);
  // Takes it out of the line, and says whether it was there.
  bool release(Transaction& transaction);
  // The one that may start in this turn of the timer, or null.
  [[nodiscard]] Transaction* take_next(Time now);
  [[nodiscard]] Time next_timer() const;

 private:
  [[nodiscard]] std::optional<PageId> jammed_page_for(const Transaction& transaction) const;

  const Settings& settings_;
  const LockTable& locks_;
  std::list<Transaction*> line_;
  struct Place {
    std::list<Transaction*>::iterator in_line;
    PageId page = 0;
  };
  HashMap<std::uint64_t, Place> places_;
  HashMap<PageId, std::size_t> jammed_;  // How many wait for each.
  Time last_start_;
};

}  // namespace strake::core
