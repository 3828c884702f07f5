#pragma once
#include <optional>

#include "cluster/settings.hpp"

namespace strake::cluster {

// How long one standby takes to force what others have forced. It times one stretch of the log
// after another.
class Lateness {
 public:
  // Both are addresses. Gives the wait for a stretch, if one has just ended.
  std::optional<Duration> note(std::uint64_t standby_forced, std::uint64_t others_forced, Time now);

  // For the stretch that is being timed.
  [[nodiscard]] Duration waited(Time now) const {
    return timed_ ? now - timed_->since : Duration{};
  }
  // That, or the wait for the stretch just before, whichever is longer. Nothing before the first.
  [[nodiscard]] std::optional<Duration> latest(Time now) const;

 private:
  struct Stretch {
    std::uint64_t end = 0;
    Time since;
  };

  std::optional<Stretch> timed_;
  std::optional<Duration> last_;
};

// Whether one member by itself holds commits up: it is often late long after both others have
// forced, and those waits are half of all the time for which it lacks some of the log. A stall of
// the whole cluster does not count, and nor do stalls now and then: to drop it for those would cost
// a spare copy, and its return would cost more than they do.
class Slowness {
 public:
  explicit Slowness(const Settings& settings) : settings_(settings) {}

  void note(std::uint64_t standby_forced, std::uint64_t both_others_forced, std::uint64_t log_end,
            Time now);
  [[nodiscard]] bool slow() const { return slow_; }
  // The sum of its long waits, in which each counts for less as it gets older.
  [[nodiscard]] Duration long_waits(Time now) const;

 private:
  struct Tally {
    Time began;
    Duration lacking{};
    Duration long_waits{};
    int long_count = 0;
  };

  [[nodiscard]] Duration faded(Time now) const;

  const Settings& settings_;
  Lateness lateness_;
  Lateness lack_;  // Behind the end of the log.
  std::optional<Tally> tally_;
  Duration fading_{};  // As of the next.
  Time faded_at_;
  bool slow_ = false;  // By the last tally.
};

}  // namespace strake::cluster
