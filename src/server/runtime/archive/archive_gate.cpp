#include "runtime/archive/archive_gate.hpp"

#include <spdlog/spdlog.h>

#include "base/check.hpp"

namespace strake::server {
namespace {

using namespace std::chrono_literals;

constexpr Duration longest_start = 3s;
constexpr Duration longest_backup_wait = 3s;
constexpr Duration longest_change_wait = 2s;  // The change holds meanwhile, and no commit waits.
constexpr Duration longest_silence = 10s;
// A commit that comes this soon after a wait may have been queued behind it.
constexpr Duration straight_after = 100ms;

constexpr const char* behind =
    "the archive is behind, so the newest commits are only on the database's disk";

void set_problem(std::optional<std::string>& problem, std::string text) {
  if (problem != text) spdlog::error("{}", text);
  problem = std::move(text);
}

void end_problem(std::optional<std::string>& problem, const char* news) {
  if (std::exchange(problem, std::nullopt)) spdlog::info("{}", news);
}

}  // namespace

void ArchiveGate::mark_in(std::filesystem::path folder, ArchiveMark recovered,
                          ArchiveMarker::Helpers helpers) {
  MutexLock lock(mutex_);
  check(!marker_, "a gate has one archive");
  marker_ = std::make_unique<ArchiveMarker>(std::move(folder), std::move(helpers));
  marked_ = recovered.commit;
  attempted_ = std::max(attempted_, recovered.commit);
  if (archived_ >= recovered.commit && archived_revision_ >= recovered.revision) return;
  // This run confirms what the last one logged. If the gate is open, the start has waited already.
  mark(lock, recovered, open_ ? Duration() : longest_wait);
}

std::optional<ArchiveMark> ArchiveGate::overdue_mark() {
  const MutexLock lock(mutex_);
  return marker_ ? marker_->overdue() : std::nullopt;
}

void ArchiveGate::mark(std::unique_lock<std::mutex>& lock, ArchiveMark to, Duration patience) {
  ArchiveMarker* const marker = marker_.get();
  lock.unlock();
  if (marker != nullptr) marker->raise_now(to, patience);
}

void ArchiveGate::open(CommitNumber recovered, std::uint64_t revision, bool clients_wait) {
  MutexLock lock(mutex_);
  open_ = true;
  const Time now = clock_.now();
  if (!stuck_) heard_ = now;
  const Time deadline = now + (clients_wait ? longest_wait - time_to_mark : longest_start);
  wait(lock, recovered, deadline);
  std::ignore = wait_for_change(lock, revision, deadline);
}

void ArchiveGate::close() {
  const MutexLock lock(mutex_);
  closed_ = true;
  clock_.wake_all();
}

void ArchiveGate::insist(bool insists) {
  const MutexLock lock(mutex_);
  if (std::exchange(insists_, insists) && !insists) clock_.wake_all();
}

bool ArchiveGate::has_let_past(CommitNumber commit) {
  const MutexLock lock(mutex_);
  return let_through_ > commit;
}

bool ArchiveGate::keeps_up() {
  const MutexLock lock(mutex_);
  return !stuck_ && !behind_;
}

void ArchiveGate::on_news() {
  {
    const MutexLock lock(mutex_);
    news_ = true;
  }
  clock_.wake_all();
}

void ArchiveGate::on_force_ended() {
  {
    const MutexLock lock(mutex_);
  }  // Or the archiver could miss it on its way to sleep.
  clock_.wake_all();
}

void ArchiveGate::let_through(CommitNumber commit) {
  MutexLock lock(mutex_);
  if ((!open_ && !marker_) || commit <= std::max(let_through_, marked_)) return;
  const Time now = clock_.now();
  const Time deadline = (now - wait_ended_ < straight_after ? wait_began_ : now) + longest_wait;
  if (open_) {
    if (marker_ && !insists_ && !hold(lock, commit, deadline - time_to_mark))
      marker_->raise_now({.commit = commit}, {});
    wait(lock, commit, deadline);
    if (insists_ && archived_ < commit) hold_on(lock, commit, now);
  }
  wait_began_ = now;
  wait_ended_ = clock_.now();
  if (archived_ >= commit) return;
  // One that the archive cannot have is enough to tell a restore. None waits for a slow disk.
  if (std::exchange(marked_, commit) <= attempted_ && !archived_) {
    // If it has not even failed, it hangs, and the start has just waited for it.
    const Duration left = deadline - wait_ended_;
    mark(lock, {.commit = commit}, stuck_ ? left : std::min<Duration>(left, time_to_mark));
  } else if (marker_) {
    marker_->raise({.commit = commit});
  }
}

void ArchiveGate::hold_on(std::unique_lock<std::mutex>& lock, CommitNumber commit, Time since) {
  hold_ends_ = std::min(hold_ends_, since + longest_hold);
  sleep_until(lock, hold_ends_, [&]() STRAKE_REQUIRES(mutex_) {
    return archived_ >= commit || closed_ || !insists_;
  });
}

// Says whether it may go on.
bool ArchiveGate::hold(std::unique_lock<std::mutex>& lock, CommitNumber commit, Time deadline) {
  wanted_ = commit;
  clock_.wake_all();
  const auto is_free = [&]() STRAKE_REQUIRES(mutex_) { return !holding_ || archived_ >= commit; };
  sleep_until(lock, deadline, is_free);
  return is_free();
}

void ArchiveGate::wait(std::unique_lock<std::mutex>& lock, CommitNumber commit, Time deadline) {
  std::ignore = hold(lock, commit, deadline);
  let_through_ = commit;
  if (archived_ >= commit || closed_) return;
  holding_ = false;
  set_problem(behind_, behind);
}

std::optional<std::string> ArchiveGate::let_change_through(std::uint64_t revision) {
  MutexLock lock(mutex_);
  const Time deadline = now() + longest_change_wait;
  std::optional<std::string> why;
  if (open_) {
    if (wait_for_change(lock, revision, deadline)) return std::nullopt;
    note_silence();
    why = stuck_.value_or("the archive is behind");
  }
  mark(lock, {.revision = revision}, deadline - now());
  return why;
}

// Says whether the archive has it.
bool ArchiveGate::wait_for_change(std::unique_lock<std::mutex>& lock, std::uint64_t revision,
                                  Time deadline) {
  wanted_revision_ = std::max(wanted_revision_, revision);
  clock_.wake_all();
  sleep_until(lock, deadline,
              [&]() STRAKE_REQUIRES(mutex_) { return stuck_ || archived_revision_ >= revision; });
  let_through_revision_ = std::max(let_through_revision_, revision);
  if (archived_revision_ >= revision) return true;
  if (!closed_) set_problem(behind_, behind);
  return false;
}

bool ArchiveGate::is_open() {
  const MutexLock lock(mutex_);
  return open_;
}

bool ArchiveGate::is_stuck() {
  const MutexLock lock(mutex_);
  return stuck_.has_value();
}

void ArchiveGate::note_silence() {
  if (heard_ < now() - longest_silence) {
    set_problem(stuck_, "the archive is stuck: its disk has stopped answering");
  }
}

void ArchiveGate::before_backup() {
  MutexLock lock(mutex_);
  if (!open_) return;
  const std::uint64_t mine = ++announced_;
  clock_.wake_all();
  sleep_until(lock, now() + longest_backup_wait,
              [&]() STRAKE_REQUIRES(mutex_) { return prepared_ >= mine; });
}

void ArchiveGate::on_backup(CommitNumber commit) {
  MutexLock lock(mutex_);
  if (!open_) return;
  backup_ = std::max(backup_.value_or(0), commit);
  backup_is_new_ = true;
  clock_.wake_all();
  sleep_until(lock, now() + longest_backup_wait,
              [this]() STRAKE_REQUIRES(mutex_) { return !backup_; });
}

void ArchiveGate::add_to(core::HostReport& report) {
  const MutexLock lock(mutex_);
  if (!open_) return;
  note_silence();
  report.archive = status_;
  for (const auto* problem : {&stuck_, &behind_, &gap_}) {
    if (*problem) report.problems.push_back(**problem);
  }
  if (insists_ && (stuck_ || behind_)) {
    report.problems.emplace_back(
        "commits are refused until the archive has caught up. To go on without it, run `strake "
        "archive skip DIR`");
  }
}

bool ArchiveGate::wait_for_work(Duration rest, bool eager) {
  MutexLock lock(mutex_);
  sleep_until(lock, now() + rest, [&]() STRAKE_REQUIRES(mutex_) {
    const bool wanted = news_ || archived_ < wanted_ || archived_revision_ < wanted_revision_;
    return closed_ || backup_is_new_ || prepared_ < announced_ || (eager && wanted);
  });
  news_ = false;
  return !closed_;
}

std::uint64_t ArchiveGate::announced() {
  const MutexLock lock(mutex_);
  return announced_;
}

void ArchiveGate::on_prepared(std::uint64_t backups) {
  const MutexLock lock(mutex_);
  check(backups <= announced_, "the archive prepares only for backups that were announced");
  prepared_ = std::max(prepared_, backups);
  clock_.wake_all();
}

std::optional<CommitNumber> ArchiveGate::backup() {
  const MutexLock lock(mutex_);
  return backup_;
}

std::optional<CommitNumber> ArchiveGate::take_new_backup() {
  const MutexLock lock(mutex_);
  return std::exchange(backup_is_new_, false) ? backup_ : std::nullopt;
}

void ArchiveGate::on_backup_noted(CommitNumber commit) {
  const MutexLock lock(mutex_);
  if (backup_ == commit && !backup_is_new_) backup_.reset();
  clock_.wake_all();
}

void ArchiveGate::on_attempt(CommitNumber through) {
  const MutexLock lock(mutex_);
  attempted_ = std::max(attempted_, through);
}

void ArchiveGate::on_archived(CommitNumber through, std::uint64_t revision, bool quick) {
  const MutexLock lock(mutex_);
  archived_ = status_.through = through;
  stored_ = std::max(stored_.load(), through);
  archived_revision_ = revision;
  heard_ = now();
  end_problem(stuck_, "the archive is being written again");
  // Under load it can draw level only if commits wait for it again.
  holding_ |= quick;
  if (through >= let_through_ && revision >= let_through_revision_) {
    holding_ = true;
    hold_ends_ = never;
    end_problem(behind_, "the archive has caught up");
  } else {
    set_problem(behind_, behind);
  }
  clock_.wake_all();
}

void ArchiveGate::await_log(const std::function<bool()>& done) {
  MutexLock lock(mutex_);
  while (!done()) {
    clock_.sleep(lock, now() + longest_silence / 100);
    if (!stuck_) heard_ = now();
  }
}

void ArchiveGate::on_failure(const std::string& reason) {
  const MutexLock lock(mutex_);
  set_problem(stuck_, "the archive is stuck: " + reason);
  archived_.reset();
  archived_revision_ = 0;
  heard_ = never;
  holding_ = false;
  clock_.wake_all();
}

void ArchiveGate::on_gap(CommitNumber end) {
  const MutexLock lock(mutex_);
  if (std::exchange(counted_gap_, end) == end) return;
  ++status_.gaps;
  spdlog::warn("no restore can cross the archive's gap that ends at commit {}", end);
}

void ArchiveGate::on_survey(std::optional<std::string> problem) {
  const MutexLock lock(mutex_);
  if (problem) {
    set_problem(gap_, *std::move(problem));
  } else {
    end_problem(gap_, "the archive carries the newest backup to the present again");
  }
}

}  // namespace strake::server
