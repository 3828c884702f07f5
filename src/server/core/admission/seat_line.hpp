#pragma once
#include "core/admission/line.hpp"
#include "core/admission/window.hpp"

namespace strake::core {

// Keeps an overload outside the lock table. If every update started as it arrived, each of its
// exchanges would queue behind all the others. Locks would be held many times longer, and the
// reruns that this causes would keep the server overloaded (journal/190).
//
// 1. An update takes a seat in the Window as it begins, or else waits for one, in order.
//    It leaves as it enters the log. So a slow disk fills no seats, and nor do the commits that
//    come in one message, which cannot be held back.
// 2. Reruns and upkeep never wait. Nor do far updates, which take no seat.
// 3. One that waits takes no locks but for what it has read from its cache. It starts at once if
//    anybody comes to wait for those, if it commits, or if it runs within another update.
class SeatLine {
 public:
  explicit SeatLine(const Settings& settings) : window_(settings) {}

  void on_begin(Transaction& transaction, Time now);
  // For a transaction that has a step to take. Says whether it waits in the line.
  [[nodiscard]] bool holds_back(Transaction& transaction);
  // Seats it out of turn, and says whether it was waiting.
  bool release(Transaction& transaction);
  // The one that may start now, or null.
  [[nodiscard]] Transaction* take_next(Time now);
  void leave(Transaction& transaction);
  void note_queueing(Duration waited) { window_.note_queueing(waited); }

  [[nodiscard]] Time next_timer() const { return line_.empty() ? never : window_.next_change(); }
  [[nodiscard]] LineFigures figures() const { return line_.figures(); }

 private:
  Window window_;
  Line line_;
};

}  // namespace strake::core
