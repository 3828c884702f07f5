#include "cluster/store_keeper.hpp"

#include "base/check.hpp"

namespace strake::cluster {

void StoreKeeper::advance() {
  if (!parts_.jobs.idle()) return;
  if (phase_ == Phase::to_close) {
    phase_ = Phase::closing;
    parts_.host.close_store();
  }
  if (phase_ == Phase::absent && copy_) {
    copy_->write();
    if (copy_->stage() == CopyReceiver::Stage::complete) phase_ = Phase::to_open;
  }
  if (phase_ == Phase::to_open) {
    copy_.reset();
    phase_ = Phase::opening;
    parts_.host.open_store();
  }
}

void StoreKeeper::heartbeat(Time now) {
  if (!open_) return;
  mender_->heartbeat(now);
  mirror_->heartbeat(now);
  std::uint64_t oldest = std::numeric_limits<std::uint64_t>::max();
  for (const Address& member : parts_.configuration().members) {
    if (member.name == parts_.name()) continue;
    oldest = std::min(oldest, parts_.peers[member.name].report.needs_log_from);
  }
  open_->store.hold_log_from(oldest);
}

void StoreKeeper::release() {
  check(phase_ == Phase::open, "only an open store is let go");
  last_recorded_end_ = open_->driver.recorded_end();
  mender_.reset();
  mirror_.reset();
  open_.reset();
  phase_ = Phase::to_close;
}

void StoreKeeper::begin_copy(const Name& from, std::uint64_t id) {
  if (!absent()) release();
  copy_.emplace(parts_, disk_, from, id);
}

void StoreKeeper::on_opened(OpenStore open) {
  check(phase_ == Phase::opening, "a store is opened when asked for");
  phase_ = Phase::open;
  open_.emplace(open);
  mender_.emplace(parts_, open.store);
  mirror_.emplace(parts_, open.store);
}

void StoreKeeper::on_no_store() {
  check(phase_ == Phase::opening, "a store is looked for when asked for");
  phase_ = Phase::absent;
}

void StoreKeeper::on_closed() {
  check(phase_ == Phase::closing, "a store is closed when asked for");
  phase_ = copy_ ? Phase::absent : Phase::to_open;
}

bool StoreKeeper::foreign() const {
  return open_ && parts_.registered.revision != 0 &&
         open_->store.history() != parts_.configuration().history;
}

void StoreKeeper::describe(Report& report) const {
  if (open_) {
    report.role = Role::standby;
    report.rank = open_->store.rank();
    report.needs_log_from = open_->driver.recorded_end();
    if (foreign()) report.trouble = Trouble::other_history;
    return;
  }
  report.role = Role::recovering;
  if (absent()) report.role = copy_ ? Role::copying : Role::empty;
  const bool no_room = copy_ && copy_->stage() == CopyReceiver::Stage::failed;
  report.trouble = no_room ? Trouble::disk_full : Trouble::no_store;
  report.needs_log_from = last_recorded_end_;
  report.copied_bytes = copy_ ? copy_->bytes() : 0;
}

}  // namespace strake::cluster
