#pragma once
#include <optional>
#include <vector>

#include "base/time.hpp"

namespace strake::server {

// Decides which workers are awake. Waking a worker costs about as much as a small request, and its
// CPU's caches are then cold. So as few are awake as keep the line short (journal/131). It has no
// I/O or clock of its own, and is not thread-safe.
//
// A worker *attends* from the start of a brief turn until `patience` later: it will soon look for
// news, so nobody need be woken for that.
//
// 1. A worker that runs out of tasks watches the sockets, unless another attends.
// 2. Another worker is woken when more than `turns_each` brief turns wait for each that attends.
// 3. During any turn, some sleeping worker watches or stands by. So a worker that stalls holds up
//    other tasks for no longer than `patience`.
// 4. An idle server has no timers: the worker that stands by goes back to watching.
// 5. The *reserve* shares its CPU with the log. It is the last to be called, and rests whenever
//    another worker watches or stands by.
class Roster {
 public:
  static constexpr Duration patience = std::chrono::microseconds(300);
  static constexpr std::size_t turns_each = 3;

  enum class Duty : std::uint8_t {
    work,
    watch,     // Sleep until a socket has news, or the watchers are called.
    stand_by,  // Sleep until called, or until unattended_at().
    rest,      // Sleep until called.
  };
  struct Call {
    bool watcher = false;               // Wake any one of those that watch.
    std::optional<std::size_t> worker;  // Wake this one, to look at its duty again.
  };

  // All begin at work.
  explicit Roster(std::size_t workers, std::optional<std::size_t> reserve = {})
      : reserve_(reserve), duties_(workers), attends_until_(workers, Time::min()) {}

  [[nodiscard]] Duty duty_of(std::size_t worker) const { return duties_[worker]; }
  [[nodiscard]] bool all_at_work() const { return watchers_ == 0 && !standby_ && resting_.empty(); }
  [[nodiscard]] bool is_relieved(std::size_t worker, Time now) const;
  // When the worker that stands by must go to work, unless a turn begins first.
  [[nodiscard]] Time unattended_at() const { return unattended_at_; }

  // The worker has woken, or begins a turn. It is not resting.
  void note_work(std::size_t worker, Time now, bool brief = true);
  // No task waits. Gives the worker's next duty.
  Duty dismiss(std::size_t worker, Time now);
  // Whom to wake, now that a turn has begun or a task has joined a line.
  [[nodiscard]] Call call(std::size_t brief_turns, std::size_t long_turns, Time now);
  // Some worker has heard the call for a watcher.
  void note_answer() { watcher_called_ = false; }

 private:
  [[nodiscard]] std::size_t attending(Time now) const;
  [[nodiscard]] std::size_t take_resting();

  const std::optional<std::size_t> reserve_;
  std::vector<Duty> duties_;
  std::vector<Time> attends_until_;
  Time unattended_at_;
  std::size_t watchers_ = 0;
  bool watcher_called_ = false;
  std::optional<std::size_t> standby_;
  std::vector<std::size_t> resting_;  // The last has the warmest caches.
};

}  // namespace strake::server
