#include "cluster/log_repairer.hpp"

#include "cluster/recent_log.hpp"

namespace strake::cluster {
namespace {

constexpr std::size_t most_tries_to_mend = 2 * (full_cluster - 1);
constexpr Duration time_for_a_log_copy = 500ms;

}  // namespace

void LogRepairer::on_damage(LogPoint point) {
  if (damage_) return;
  damage_ = point;
  tries_ = 0;
}

void LogRepairer::heartbeat(Time now) {
  if (!damage_ || now < next_try_) return;
  if (tries_ == most_tries_to_mend) return damage_.reset();
  const Names others = parts_.others(now, [](const Report& it) { return has_open_store(it.role); });
  if (others.empty()) return;
  parts_.host.send(others[tries_++ % others.size()], LogWanted{*damage_});
  next_try_ = now + time_for_a_log_copy;
}

void LogRepairer::on_request(const Name& from, const LogWanted& wanted) {
  if (store_ == nullptr) return;
  parts_.jobs.run(
      owner_,
      [&replica = store_->replica(), wanted, most = parts_.settings.piece_bytes] {
        return LogCopy{wanted.from, replica.read_log(wanted.from, most).groups};
      },
      [this, from](const LogCopy& copy, Time /*now*/) { parts_.host.send(from, copy); });
}

void LogRepairer::on_copy(LogCopy copy) {
  if (copy.from != damage_ || next_try_ == never) return;
  next_try_ = never;
  LogPoint end = copy.from;
  for (const Buffer& group : copy.groups) end = end_of(end, group);
  parts_.jobs.run(
      owner_,
      [&disk = disk_, store = store_, copy = std::move(copy)] {
        return store != nullptr ? store->replica().mend_log(copy.from, copy.groups)
                                : mend_log(disk, copy.from, copy.groups);
      },
      [this, end](std::optional<LogPoint> mended, Time now) {
        next_try_ = now;
        if (!mended) return;
        parts_.host.note("damaged log mended from another member");
        has_mended_ = true;
        damage_.reset();
        if (mended == end) on_damage(end);  // It may go on.
      });
}

}  // namespace strake::cluster
