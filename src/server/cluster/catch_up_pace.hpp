#pragma once
#include <optional>

#include "base/time.hpp"

namespace strake::cluster {

// How fast a member sends old log and copies. They share its link with the log that commits wait
// for, so they take only what delays that little. journal/unreleased/55 has the measurements.
//
// 1. The rate falls while messages to members in sync queue on their way, and otherwise rises.
// 2. It stays well above the log's own rate, so a member does catch up.
class CatchUpPace {
 public:
  explicit CatchUpPace(Time now) : revised_(now), next_(now) {}

  void on_logged(std::uint64_t bytes) { logged_ += bytes; }
  // At each heartbeat. `queueing` is how much longer than at best a round trip to a member in sync
  // has just been, or nothing if commits cannot go on anyway.
  void revise(std::optional<Duration> queueing, Time now);

  // How much may go at once, which is nothing until due().
  [[nodiscard]] std::uint64_t allowance(Time now);
  void on_sent(std::uint64_t bytes, Time now);
  // When to ask again, if anyone was refused.
  [[nodiscard]] Time due() const { return refused_ ? next_ : never; }
  // Whether that time has come. Then it forgets the refusal.
  [[nodiscard]] bool take_due(Time now);

 private:
  static constexpr double first_rate = 64e6;

  // All rates are in bytes a second. The last two are moving averages.
  double rate_ = first_rate;
  double log_rate_ = 0;
  double sent_rate_ = 0;
  std::uint64_t logged_ = 0;  // Both since it was revised.
  std::uint64_t sent_ = 0;
  Time revised_;
  Time next_;
  bool refused_ = false;
};

}  // namespace strake::cluster
