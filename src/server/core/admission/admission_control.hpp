#pragma once
#include "core/admission/arrival_line.hpp"
#include "core/admission/log_line.hpp"
#include "core/admission/start_line.hpp"

namespace strake::core {

// Decides which updates wait when the server cannot take them all. It has no I/O, and it affects
// only speed and which commits are told to try again, never results.
//
// An update can be held at three points of its life. Each has one line, and one reason:
//
//   before its first lock    StartLine     contention: a page that it wants is jammed
//   as its redo arrives      ArrivalLine   memory: other large commits have filled their allowance
//   before the log           LogLine       store: the log or the cleaner is behind
//
// A lack of CPU acts before a message reaches the core: workers begin no fresh work while begun
// work waits (runtime/threads/workers.hpp). The status reports that as a fourth reason.
struct AdmissionControl {
  struct Figures {
    LineFigures contention;
    LineFigures memory;
    LineFigures store;
  };

  AdmissionControl(const Settings& settings, const LockTable& locks, Store& store,
                   Sessions& sessions)
      : start(settings, locks),
        arrival(settings, store, sessions),
        log(settings, store, sessions) {}

  void on_end(Transaction& transaction) {
    start.release(transaction);
    arrival.on_end(transaction);
    log.on_end(transaction);
  }
  [[nodiscard]] Time next_timer() const {
    return std::min({start.next_timer(), arrival.next_timer(), log.next_timer()});
  }
  [[nodiscard]] Figures figures() const {
    return {start.figures(), arrival.figures(), log.figures()};
  }

  StartLine start;
  ArrivalLine arrival;
  LogLine log;
};

}  // namespace strake::core
