#include "store/maintenance/pacer.hpp"

#include <algorithm>

namespace strake::storage {
namespace {

// Folding speeds up at this share of the target, and runs flat out from the last mark.
constexpr double fold_faster = 0.7;
constexpr double fold_faster_when_saturated = 0.85;
constexpr double fold_flat_out = 0.95;
// Between them, the bytes written for each byte of new log rise evenly to this.
constexpr double most_bytes_per_log_byte = 2;
// They are also never below a line from zero to this, which is for a full backlog.
constexpr double early_bytes_per_log_byte = 1.2;
// The plan aims a little under where folding would run flat out.
constexpr double planned_fullness = 0.9;
constexpr std::uint64_t plans_per_backlog = 256;

}  // namespace

bool Pacer::allows(std::uint64_t backlog_target, Written written) {
  const bool saturated = disk_ == DiskState::saturated;
  const double fullness = static_cast<double>(backlog_.weight()) / backlog_target;
  const double faster = saturated ? fold_faster_when_saturated : fold_faster;
  const double urgency = (fullness - faster) / (fold_flat_out - faster);

  const MutexLock lock(mutex_);
  const std::uint64_t weight = backlog_.total_weight();
  if (weight - weight_when_planned_ > backlog_target / plans_per_backlog) {
    weight_when_planned_ = weight;
    planned_rate_ = backlog_.rate_to_stay_under(
        static_cast<std::uint64_t>(static_cast<double>(backlog_target) * planned_fullness));
  }
  const double rate =
      std::max({urgency * most_bytes_per_log_byte, fullness * early_bytes_per_log_byte,
                saturated ? 0 : planned_rate_});
  if (weight - weight_before_idle_steps_ >= batch_) quiet_ = false;
  credit_ += (weight - std::exchange(weight_credited_, weight)) * rate;
  // Callers may overtake each other.
  written = {std::max(written.by_folds, debited_.by_folds),
             std::max(written.in_all, debited_.in_all)};
  credit_ -= saturated ? written.in_all - debited_.in_all : written.by_folds - debited_.by_folds;
  debited_ = written;
  const double most_credit = 4.0 * batch_;
  credit_ = urgency < 1 ? std::min(credit_, most_credit) : 0;
  // What was folded while quiet, or for want of room, must not hold up the next wave.
  if (urgency <= 0) credit_ = std::max(credit_, -most_credit);

  return urgency >= 1 || quiet_ || credit_ >= write_size();
}

void Pacer::note_idle_step() {
  const MutexLock lock(mutex_);
  if (backlog_.weight() == 0) quiet_ = false;
  if (++idle_steps_ % quiet_steps_ != 0) return;
  const std::uint64_t weight = backlog_.total_weight();
  quiet_ = weight - std::exchange(weight_before_idle_steps_, weight) < batch_;
}

}  // namespace strake::storage
