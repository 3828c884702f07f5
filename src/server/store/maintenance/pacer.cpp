#include "store/maintenance/pacer.hpp"

#include <algorithm>

#include "store/disk/frame.hpp"

namespace strake::storage {
namespace {

// Folding speeds up at this share of the target, and runs flat out from the last mark.
constexpr double fold_faster = 0.7;
constexpr double fold_flat_out = 0.95;
// Between them, the bytes written for each byte of new log rise evenly to this.
constexpr double most_bytes_per_log_byte = 2;
// They are also never below a line from zero to this, which is for a full backlog.
constexpr double early_bytes_per_log_byte = 1.2;
// The plan aims a little under where folding would run flat out.
constexpr double planned_fullness = 0.9;
constexpr std::uint64_t plans_per_backlog = 256;

}  // namespace

std::uint64_t Pacer::longest_backlog(std::uint64_t backlog_target) {
  return static_cast<std::uint64_t>(static_cast<double>(backlog_target) * fold_flat_out) + 1;
}

bool Pacer::allows(std::uint64_t backlog_target, std::uint64_t folded, std::uint64_t debt) {
  const double fullness = static_cast<double>(excess(backlog_.weight(), debt)) / backlog_target;
  const double urgency = (fullness - fold_faster) / (fold_flat_out - fold_faster);

  const MutexLock lock(mutex_);
  const std::uint64_t weight = backlog_.total_weight();
  if (weight - weight_when_planned_ > backlog_target / plans_per_backlog) {
    weight_when_planned_ = weight;
    planned_rate_ = backlog_.rate_to_stay_under(
        static_cast<std::uint64_t>(static_cast<double>(backlog_target) * planned_fullness) + debt);
  }
  const double rate = std::max(
      {urgency * most_bytes_per_log_byte, fullness * early_bytes_per_log_byte, planned_rate_});
  if (weight - weight_before_idle_steps_ >= batch_) quiet_ = false;
  // What has become debt earns nothing.
  const std::uint64_t borrowed = excess(debt, std::exchange(debt_, debt));
  credit_ += excess(weight - std::exchange(weight_credited_, weight), borrowed) * rate;
  credit_ -= excess(folded, debited_);
  debited_ = std::max(debited_, folded);  // Callers may overtake each other.
  // Spending more at once would use up a capped disk's allowance, and the log would then wait.
  const double most_credit = 2.0 * batch_;
  credit_ = urgency < 1 ? std::min(credit_, most_credit) : 0;
  // What was folded while quiet, or for want of room, must not hold up the next wave.
  if (urgency <= 0) credit_ = std::max(credit_, -2 * most_credit);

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
