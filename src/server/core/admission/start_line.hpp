#pragma once
#include "core/admission/line.hpp"
#include "core/host/settings.hpp"

namespace strake::core {

// Guards against lock thrashing. If every queued update started at once, each write to
// an object that most of them read would wait for them all, and make most of them run again. Those
// reruns would keep the server overloaded.
//
// 1. A page is jammed when a crowd of updates that hold or await it are all stalled.
// 2. An update that holds nothing, and asks for a jammed page, waits in one line. The page counts
//    as jammed for as long as any waits there for it.
// 3. The line moves a little in each turn of the timer, so no faster than the server serves those
//    that have started. While many are stalled it only creeps.
// 4. Reruns go first, but pass nobody who has waited a second. So each wait has a bound.
class StartLine {
 public:
  StartLine(const Settings& settings, const LockTable& locks)
      : settings_(settings), locks_(locks) {}

  [[nodiscard]] bool may_hold_back(const Transaction& transaction) const {
    return (locks_.stalled() >= settings_.jam || !line_.empty()) && transaction.lock_count() == 0;
  }
  // For a transaction that has a step to take. Says whether it waits in the line.
  [[nodiscard]] bool holds_back(Transaction& transaction, Time now);
  // Takes it out of the line, and says whether it was there.
  bool release(Transaction& transaction);
  // The one that may start in this turn of the timer, or null.
  [[nodiscard]] Transaction* take_next(Time now);
  [[nodiscard]] Time next_timer() const {
    if (line_.empty()) return never;
    return locks_.stalled() < settings_.flowing ? Time{} : last_start_ + settings_.creep;
  }
  [[nodiscard]] LineFigures figures() const { return line_.figures(); }

 private:
  [[nodiscard]] std::optional<PageId> jammed_page_for(const Transaction& transaction) const;

  const Settings& settings_;
  const LockTable& locks_;
  Line line_;
  HashMap<PageId, std::size_t> jammed_;  // How many wait for each.
  Time last_start_;
};

}  // namespace strake::core
