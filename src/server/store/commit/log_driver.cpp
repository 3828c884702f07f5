#include "store/commit/log_driver.hpp"

#include "store/commit/handover.hpp"
#include "store/commit/log_pipeline.hpp"

namespace strake {
namespace {

// Forcing during a mark saves a commit half of the shorter of the two, and may double the number of
// groups. On a quicker disk that costs a twentieth of the server's CPU, for nothing (journal/155).
constexpr Duration worth_overlapping = std::chrono::milliseconds(1);
// A primary's log goes on after this long, though its archive or a standby has stalled.
constexpr Duration longest_round = std::chrono::milliseconds(50);

}  // namespace

void LogDriver::on_work() {
  const Time now = host_.now();
  bool wakes = false;
  {
    const Latched latched(latch_);
    wakes = summon(now);
  }
  if (wakes) host_.wake();
}

bool LogDriver::summon(Time now) {
  if (step_due_ <= now) return false;
  const Next next = next_stage(now);
  if (next.stage == Stage::cap || next.due >= step_due_) return false;
  step_due_ = now;
  return true;
}

Time LogDriver::step() {
  const Time now = host_.now();
  Next next;
  bool wakes = false;
  {
    const Latched latched(latch_);
    next = next_stage(now);
    step_due_ = next.due > now ? next.due : never;
    if (next.due > now) return next.due;
    begin(next.stage, now);
    wakes = summon(now);
  }
  if (wakes) host_.wake();
  run(next.stage, now);
  return now;
}

LogDriver::Next LogDriver::next_stage(Time now) const {
  const auto work = store_.pipeline().work();
  if (work.to_index && !indexing_) return {Stage::index, now};
  if (work.to_mark && !marking_since_) return {Stage::mark, now};
  if (forcing_) return {};
  if (work.to_force) return {Stage::force, next_force(now)};
  return {Stage::cap, marking_since_ || indexing_ ? never : cap_at_};
}

Time LogDriver::next_force(Time now) const {
  // A single server's archive takes two rounds for each group, and cannot overlap them. A group
  // that began sooner would only miss the first.
  const storage::LogPipeline& log = store_.pipeline();
  if (!log.is_members() && store_.tail().is_fed() && (indexing_ || marking_since_) &&
      cleared_ < log.progress().forced.address) {
    return never;
  }
  // A primary's archive takes them too, and the first lasts until the standbys have the group. More
  // groups meanwhile would bring no commit to it sooner, and each costs every member's CPU.
  const bool archive_is_busy = log.opened() && store_.tail().is_fed() &&
                               cleared_ < log.progress().forced.address && !log.has_full_group();
  const Time due = std::max({pace_.next_force(), store_.handover().next_group(now),
                             archive_is_busy ? forced_at_ + longest_round : Time::min()});
  if (!being_marked_) return due;
  if (std::min(usual_force_.get(), usual_mark_.get()) < worth_overlapping) return never;
  // It should end as that mark does. Any sooner, it would only leave later commits out.
  if (unmarked_) return never;
  const Duration lead = usual_mark_.get() - usual_force_.get();
  return lead > usual_force_.get() / 2 ? std::max(due, *marking_since_ + lead) : due;
}

void LogDriver::begin(Stage stage, Time now) {
  switch (stage) {
    case Stage::force: pace_.on_force(now); [[fallthrough]];
    case Stage::cap: forcing_ = true; break;
    case Stage::mark:
      marking_since_ = now;
      being_marked_ = std::exchange(unmarked_, std::nullopt);
      break;
    case Stage::index: indexing_ = true; break;
  }
}

void LogDriver::run(Stage stage, Time began) {
  switch (stage) {
    case Stage::force: return force(began);
    case Stage::mark: return mark(began);
    case Stage::index: return index();
    case Stage::cap: return cap();
  }
}

void LogDriver::force(Time began) {
  store_.force_group();
  const Time now = host_.now();
  const Latched latched(latch_);
  usual_force_.note(now - began);
  if (store_.pipeline().work().awaits_mark) {
    unmarked_ = now - began;
  } else {
    note_disk(now - began, now);
  }
  forced_at_ = now;
  cap_at_ = now + cap_after;
  forcing_ = false;
}

void LogDriver::mark(Time began) {
  store_.mark();
  const Time now = host_.now();
  const Latched latched(latch_);
  usual_mark_.note(now - began);
  if (const auto forced_in = std::exchange(being_marked_, std::nullopt)) {
    note_disk(*forced_in + (now - began), now);
  }
  marking_since_.reset();
  // It may have covered a group whose force ended just as it began.
  if (!store_.pipeline().work().awaits_mark) unmarked_.reset();
}

void LogDriver::note_disk(Duration took, Time now) {
  last_group_ = took;
  pace_.note(took, now);
  host_.note_force(took);
  store_.note_disk(pace_.disk_state(now));
}

void LogDriver::index() {
  const DurableEnd end = store_.pipeline().durable_end();
  const Time began = host_.now();
  host_.await_followers(end.commit);
  const Time now = host_.now();
  bool wakes = false;
  {
    const Latched latched(latch_);
    store_.handover().note_group(end.commit, last_group_ + (now - began), now);
    cleared_ = end.address;
    wakes = summon(now);
  }
  if (wakes) host_.wake();
  auto forced = store_.index(end.address);
  forced ? host_.publish(std::move(*forced)) : host_.on_followed();
  const Latched latched(latch_);
  indexing_ = false;
}

void LogDriver::cap() {
  store_.cap_log();
  const Latched latched(latch_);
  cap_at_ = never;
  forcing_ = false;
}

void LogDriver::flush() {
  for (bool more = true; more;) {
    store_.force();
    const auto work = store_.pipeline().work();
    if (work.to_index) index();
    more = work.to_force || work.to_mark || work.to_index;  // Publishing may append more.
  }
  const Latched latched(latch_);
  cap_at_ = host_.now() + cap_after;
}

void LogDriver::finish() {
  flush();
  store_.cap_log();
}

}  // namespace strake
