#include "cluster/lateness.hpp"

#include <utility>

namespace strake::cluster {
namespace {

constexpr int fewest_slow_waits = 4;
constexpr int most_spells = 5;  // A tally goes on this long, while commits are too few to judge by.

}  // namespace

void Lateness::note(std::uint64_t standby_forced, std::uint64_t own_forced, Time now) {
  if (timed_ && standby_forced < timed_->end) return;
  if (timed_) count(now - std::exchange(timed_, {})->since, now);
  if (standby_forced < own_forced) {
    timed_ = {own_forced, now};
  } else if (!tally_) {
    last_ = Duration{};
  }

  if (!tally_ || now < tally_->began + spell_) return;
  const bool mostly_slow = 4 * tally_->slow_waits >= tally_->waits;
  const bool often = tally_->slow_count >= fewest_slow_waits;
  if (mostly_slow && !often && now < tally_->began + most_spells * spell_) return;
  was_slow_ = mostly_slow && often;
  tally_ = was_slow_ ? std::optional(Tally{now}) : std::nullopt;
}

void Lateness::count(Duration wait, Time now) {
  last_ = wait;
  if (!tally_) tally_ = Tally{now};
  tally_->waits += wait;
  if (wait < slow_) return;
  tally_->slow_waits += wait;
  ++tally_->slow_count;
}

std::optional<Duration> Lateness::latest(Time now) const {
  return last_ ? std::optional(std::max(*last_, waited(now))) : std::nullopt;
}

}  // namespace strake::cluster
