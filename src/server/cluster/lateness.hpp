#pragma once
#include <optional>

#include "cluster/settings.hpp"

namespace strake::cluster {

// How long one standby takes to force what the primary has forced. It times one stretch of the log
// after another.
class Lateness {
 public:
  explicit Lateness(const Settings& settings)
      : slow_(settings.slow_force), spell_(settings.longest_stall) {}

  // Both are addresses.
  void note(std::uint64_t standby_forced, std::uint64_t own_forced, Time now);

  // For the stretch that is being timed.
  [[nodiscard]] Duration waited(Time now) const {
    return timed_ ? now - timed_->since : Duration{};
  }
  // That, or the last that was timed, whichever is longer. Nothing before the first.
  [[nodiscard]] std::optional<Duration> latest(Time now) const;
  // Whether it was often late in the last spell, and that was much of all the waiting.
  [[nodiscard]] bool slow() const { return was_slow_; }

 private:
  struct Stretch {
    std::uint64_t end = 0;
    Time since;
  };
  struct Tally {
    Time began;
    Duration waits{};
    Duration slow_waits{};
    int slow_count = 0;
  };

  void count(Duration wait, Time now);

  Duration slow_;
  Duration spell_;
  std::optional<Stretch> timed_;
  std::optional<Duration> last_;
  std::optional<Tally> tally_;
  bool was_slow_ = false;
};

}  // namespace strake::cluster
