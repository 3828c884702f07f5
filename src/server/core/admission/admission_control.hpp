#pragma once
#include "core/admission/arrival_line.hpp"
#include "core/admission/log_line.hpp"
#include "core/admission/seat_line.hpp"
#include "core/admission/start_line.hpp"

namespace strake::core {

// Decides which updates wait when the server cannot take them all. It has no I/O, and it affects
// only speed and which commits are told to try again, never results.
//
// An update can be held at four points of its life. Each has one line, and one reason:
//
//   as it begins             SeatLine      cpu: enough others are at work to keep the core busy
//   before its first lock    StartLine     contention: a page that it wants is jammed
//   as its redo arrives      ArrivalLine   memory: other large commits have filled their allowance
//   before the log           LogLine       store: the log or the cleaner is behind
//
// Views never come here. While the workers are crowded, they leave the first message of any
// transaction unread (runtime/threads/workers.hpp), and the status counts that under `cpu` too.
struct AdmissionControl {
  struct Figures {
    LineFigures cpu;
    LineFigures contention;
    LineFigures memory;
    LineFigures store;
  };

  AdmissionControl(const Settings& settings, const LockTable& locks, Store& store,
                   Sessions& sessions)
      : seats(settings),
        start(settings, locks),
        arrival(settings, store, sessions),
        log(settings, store, sessions) {}

  // If not, holds_back() need not be asked.
  [[nodiscard]] bool may_hold_back(const Transaction& transaction) const {
    return transaction.admission.awaits_seat || start.may_hold_back(transaction);
  }
  // For a transaction that has a step to take. Says whether it must wait to be woken.
  [[nodiscard]] bool holds_back(Transaction& transaction, Time now) {
    return seats.holds_back(transaction) || start.holds_back(transaction, now);
  }
  void on_end(Transaction& transaction) {
    seats.leave(transaction);
    start.release(transaction);
    arrival.on_end(transaction);
    log.on_end(transaction);
  }
  [[nodiscard]] Time next_timer() const {
    return std::min(
        {seats.next_timer(), start.next_timer(), arrival.next_timer(), log.next_timer()});
  }
  [[nodiscard]] Figures figures() const {
    return {seats.figures(), start.figures(), arrival.figures(), log.figures()};
  }

  SeatLine seats;
  StartLine start;
  ArrivalLine arrival;
  LogLine log;
};

}  // namespace strake::core
