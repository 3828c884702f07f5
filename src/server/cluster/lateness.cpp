#include "cluster/lateness.hpp"

#include <cmath>
#include <utility>

namespace strake::cluster {
namespace {

constexpr int fewest_long_waits = 4;
constexpr Duration least_long_waiting = 250ms;
constexpr Duration shortest_tally = 2s;
constexpr Duration longest_tally = 5s;                   // While commits are too few to judge by.
constexpr std::chrono::duration<double> half_life = 2s;  // Of a long wait.

}  // namespace

std::optional<Duration> Lateness::note(std::uint64_t standby_forced, std::uint64_t others_forced,
                                       Time now) {
  if (timed_ && standby_forced < timed_->end) return std::nullopt;
  const auto ended = timed_ ? last_ = waited(now) : std::nullopt;
  timed_.reset();
  if (standby_forced < others_forced) {
    timed_ = {others_forced, now};
  } else {
    last_ = Duration{};
  }
  return ended;
}

std::optional<Duration> Lateness::latest(Time now) const {
  return last_ ? std::optional(std::max(*last_, waited(now))) : std::nullopt;
}

Duration Slowness::faded(Time now) const {
  return std::chrono::duration_cast<Duration>(fading_ *
                                              std::exp2(-((now - faded_at_) / half_life)));
}

Duration Slowness::long_waits(Time now) const {
  const Duration present = lateness_.waited(now);
  return faded(now) + (present >= settings_.slow_force ? present : Duration{});
}

void Slowness::note(std::uint64_t standby_forced, std::uint64_t both_others_forced,
                    std::uint64_t log_end, Time now) {
  if (!tally_) tally_ = Tally{now};
  tally_->lacking += lack_.note(standby_forced, log_end, now).value_or(Duration{});
  const auto wait = lateness_.note(standby_forced, both_others_forced, now);
  if (wait >= settings_.slow_force) {
    tally_->long_waits += *wait;
    ++tally_->long_count;
    fading_ = faded(now) + *wait;
    faded_at_ = now;
  }
  // It must do better to be taken back than to stay.
  const bool mostly_long =
      tally_->long_count > 0 && (slow_ ? 4 : 2) * tally_->long_waits >= tally_->lacking;
  const bool often =
      tally_->long_count >= fewest_long_waits && tally_->long_waits >= least_long_waiting;
  if (now < tally_->began + (mostly_long && !often && !slow_ ? longest_tally : shortest_tally))
    return;
  slow_ =
      slow_ ? mostly_long || lateness_.waited(now) >= settings_.slow_force : mostly_long && often;
  tally_.reset();
}

}  // namespace strake::cluster
