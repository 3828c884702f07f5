#include "cluster/catch_up_pace.hpp"

#include <algorithm>
#include <utility>

namespace strake::cluster {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

constexpr Duration bearable_queueing = 3ms;
constexpr Duration burst = 2ms;
constexpr Duration longest_credit = 4ms;  // For a sender that was waiting for its disk.
constexpr double least_gain = 8e6;
constexpr double greatest_rate = 10e9;

void average_in(double& rate, std::uint64_t bytes, Seconds span) {
  rate += (bytes / span.count() - rate) / 4;
}

}  // namespace

void CatchUpPace::revise(std::optional<Duration> queueing, Time now) {
  if (now - revised_ < burst) return;
  const Seconds span = now - std::exchange(revised_, now);
  average_in(log_rate_, std::exchange(logged_, 0), span);
  average_in(sent_rate_, std::exchange(sent_, 0), span);

  const bool anyone_waits = queueing && log_rate_ >= 1;
  // A sender also waits for its disk, so it is what it has sent that must outrun the log.
  const double least = (1.5 * log_rate_) + least_gain;
  if (!anyone_waits) {
    rate_ *= 2;
  } else if (*queueing > bearable_queueing && sent_rate_ > least) {
    rate_ *= 0.8;
  } else {
    rate_ *= 1.04;
  }
  // A rate that has not been used has not been tried.
  const double tried = std::clamp(2 * std::max(sent_rate_, least), first_rate, greatest_rate);
  rate_ = std::max(std::min(rate_, tried), least);
}

std::uint64_t CatchUpPace::allowance(Time now) {
  if (now >= next_) return static_cast<std::uint64_t>(rate_ * Seconds(burst).count());
  refused_ = true;
  return 0;
}

void CatchUpPace::on_sent(std::uint64_t bytes, Time now) {
  sent_ += bytes;
  next_ = std::max(next_, now - longest_credit) +
          std::chrono::duration_cast<Duration>(Seconds(bytes / rate_));
}

bool CatchUpPace::take_due(Time now) { return now >= next_ && std::exchange(refused_, false); }

}  // namespace strake::cluster
