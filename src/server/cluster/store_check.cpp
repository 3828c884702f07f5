#include "cluster/store_check.hpp"

namespace strake::cluster {

StoreCheck::StoreCheck(Parts& parts, Store& store, LogRepairer& log_repairer, std::uint64_t request)
    : parts_(parts),
      log_repairer_(log_repairer),
      request_(request),
      source_(store.replica().begin_copy(parts.settings.piece_bytes)) {}

void StoreCheck::carry_on() {
  if (verdict_ || std::exchange(reading_, true)) return;
  parts_.jobs.run(
      owner_, [source = source_] { return take_step(*source); },
      std::bind_front(&StoreCheck::on_step, this));
}

void StoreCheck::persist(Time now) {
  if (now >= retry_at_) {
    retry_at_ = never;
    verdict_.reset();
    damage_.reset();
  }
  carry_on();
}

StoreCheck::Step StoreCheck::take_step(CopySource& source) {
  try {
    return source.check_some() ? Step{source.unmended()} : Step{};
  } catch (const DamagedLog& error) {
    return {error.what(), true, error.point()};
  } catch (const Error& error) {
    return {error.what(), true};
  }
}

void StoreCheck::on_step(Step step, Time now) {
  constexpr Duration time_to_mend = 5s;
  reading_ = false;
  if (step.damage) {
    if (std::exchange(damage_, step.damage) != step.damage) mended_by_ = now + time_to_mend;
    if (now < mended_by_) return log_repairer_.on_damage(*step.damage);
  }
  verdict_ = std::move(step.verdict);
  if (step.failed) retry_at_ = now + parts_.settings.copy_retry;
  carry_on();
}

}  // namespace strake::cluster
