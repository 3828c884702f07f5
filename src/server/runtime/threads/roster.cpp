#include "runtime/threads/roster.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"

namespace strake::server {

std::size_t Roster::attending(Time now) const {
  return std::ranges::count_if(attends_until_, [now](Time until) { return now < until; });
}

bool Roster::is_relieved(std::size_t worker, Time now) const {
  return attending(now) > (now < attends_until_[worker] ? 1 : 0);
}

void Roster::note_work(std::size_t worker, Time now, bool brief) {
  if (const Duty was = duties_[worker]; was != Duty::work) {
    check(was != Duty::rest, "a resting worker works only when it is called");
    if (was == Duty::watch) --watchers_;
    if (was == Duty::stand_by) standby_.reset();
    duties_[worker] = Duty::work;
  }
  attends_until_[worker] = brief ? now + patience : Time::min();
  if (brief) unattended_at_ = std::max(unattended_at_, now + patience);
}

Roster::Duty Roster::dismiss(std::size_t worker, Time now) {
  attends_until_[worker] = Time::min();
  if (worker == reserve_ && (watchers_ > 0 || standby_)) {
    resting_.insert(resting_.begin(), worker);
    return duties_[worker] = Duty::rest;
  }
  if (attending(now) == 0) {
    ++watchers_;
    return duties_[worker] = Duty::watch;
  }
  if (!standby_) {
    standby_ = worker;
    return duties_[worker] = Duty::stand_by;
  }
  resting_.push_back(worker);
  return duties_[worker] = Duty::rest;
}

std::size_t Roster::take_resting() {
  const std::size_t worker = resting_.back();
  resting_.pop_back();
  return worker;
}

Roster::Call Roster::call(std::size_t brief_turns, std::size_t long_turns, Time now) {
  if (watchers_ > 0) {
    return {.watcher = brief_turns + long_turns > 0 && !std::exchange(watcher_called_, true)};
  }
  if (all_at_work()) return {};
  const std::size_t attendants = attending(now);
  if (attendants == 0 || brief_turns + (turns_each * long_turns) > turns_each * attendants) {
    const bool calls_standby = resting_.empty() || (standby_ && resting_.back() == reserve_);
    const std::size_t helper = calls_standby ? standby_.value() : take_resting();
    if (standby_ != helper) duties_[helper] = Duty::work;
    note_work(helper, now);
    return {.worker = helper};
  }
  if (standby_) return {};
  standby_ = take_resting();
  duties_[*standby_] = Duty::stand_by;
  return {.worker = standby_};
}

}  // namespace strake::server
