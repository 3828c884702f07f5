#include "store/commit/log_tail.hpp"

#include <limits>
#include <ranges>

#include "store/log/reader.hpp"

namespace strake::storage {
namespace {

constexpr std::uint64_t excerpt_bytes = 8 << 20;
// Besides the newest group. A follower that trails by more reads the disk.
constexpr std::uint64_t most_fed_bytes = 1 << 20;
// Commits may be waiting for the room meanwhile.
constexpr auto longest_stall = std::chrono::milliseconds(300);

bool is_awaited(const LogRecord& record) {
  return std::holds_alternative<CommitRecord>(record) ||
         std::holds_alternative<PartRecord>(record) ||
         std::holds_alternative<SharedAccountRecord>(record);
}

LogRecord without_redo(const LogRecord& record) {
  if (const auto* part = std::get_if<PartRecord>(&record)) return PartRecord{part->id};
  const auto* last = std::get_if<CommitRecord>(&record);
  return last != nullptr ? CommitRecord{last->id, last->commit} : record;
}

}  // namespace

LogTail::LogTail(const Disk& disk, const Segments& segments, const LogWriter& log, const Root& root,
                 const AccountHistory& accounts, std::uint64_t limit)
    : disk_(disk),
      segments_(segments),
      log_(log),
      accounts_(accounts),
      identity_(root.identity),
      limit_(limit),
      followed_before_(root.followed),
      next_(root.replay.resume),
      commit_(root.replay.commit),
      held_(root.replay) {}

void LogTail::feed(Listener* listener) {
  const MutexLock lock(mutex_);
  listener_ = listener;
  is_fed_ = listener != nullptr;
  fed_.clear();
}

bool LogTail::admits_commits() const {
  if (!requires_follower_) return true;
  const MutexLock lock(mutex_);
  return listener_ != nullptr && listener_->keeps_up();
}

std::optional<std::uint64_t> LogTail::pinned_from() const {
  if (!waits_for_follower_ || !keeps_log()) return std::nullopt;
  const MutexLock lock(mutex_);
  if (listener_ != nullptr && listener_->keeps_up()) return std::nullopt;
  return held_.resume.address;
}

CommitNumber LogTail::last_confirmable() const {
  if (!requires_follower_ || !keeps_log_) return std::numeric_limits<CommitNumber>::max();
  const MutexLock lock(mutex_);
  return listener_ != nullptr ? listener_->stored() : 0;
}

void LogTail::on_sealed(const Group& group) {
  const MutexLock lock(mutex_);
  if (listener_ == nullptr) return;
  std::vector<LogRecord> records;
  records.reserve(group.records.size());
  std::ranges::transform(group.records, std::back_inserter(records), without_redo);
  fed_.push_back({group.begin, group.end, std::move(records), group.time, group.bytes});
  while (group.begin.address - fed_.front().begin.address > most_fed_bytes) fed_.pop_front();
  if (std::ranges::any_of(group.records, is_awaited)) listener_->on_news();
}

void LogTail::on_force_ended(bool failed) {
  if (failed) force_failed_ = true;
  const MutexLock lock(mutex_);
  if (listener_ != nullptr) listener_->on_force_ended();
}

bool LogTail::is_confirmed() const {
  const bool failed = force_failed_;
  if (log_.durable() >= next_.address) return true;
  if (failed) throw DiskError("the database's log could not be written");
  return false;
}

LogExcerpt LogTail::read() {
  skipped_ |= release_or_skip();
  LogExcerpt excerpt{.after = commit_, .read_at = disk_.now()};
  const std::uint64_t forced = log_.durable();
  const std::uint64_t from = next_.address;
  const std::deque<Group> fed = fed_from(from);
  const std::uint64_t on_disk = fed.empty() ? forced : fed.front().begin.address;
  std::vector<Group> groups;  // Nothing is taken until all is read, since that may fail.
  read_from_disk(next_, std::min(on_disk, from + excerpt_bytes),
                 [&](Group group) { groups.push_back(std::move(group)); });
  excerpt.skipped = std::exchange(skipped_, false);
  if (!std::exchange(knows_accounts_, true) || excerpt.skipped) {
    excerpt.accounts = accounts_.before(from);
  }
  for (const Group& group : groups) take(group, excerpt);
  for (const Group& group : fed) {
    if (group.begin.address != next_.address) break;
    // What has been forced must not wait for what has not, since the log's disk may be failing.
    const bool has_news = commit_ > excerpt.after || !excerpt.account_records.empty() ||
                          next_.address - from > most_fed_bytes;
    if (has_news && group.end.address > log_.durable()) break;
    take(group, excerpt);
  }
  excerpt.unfinished_bytes = next_.address - first_unfinished().value_or(next_).address;
  excerpt.more = next_.address < forced;
  return excerpt;
}

void LogTail::read_before(const LogExcerpt::Entry& entry,
                          const std::function<void(const GroupBytes&)>& each) const {
  const auto give = [&](const Group& group) { each(GroupBytes::of(group)); };
  if (!read_from_disk(entry.parts_from.value(), entry.group.header().begin.address, give)) {
    throw LeftBehind("the log that it needs has been let go");
  }
}

std::deque<Group> LogTail::fed_from(std::uint64_t address) {
  const MutexLock lock(mutex_);
  while (!fed_.empty() && fed_.front().begin.address < address) fed_.pop_front();
  return fed_;
}

bool LogTail::read_from_disk(LogPoint from, std::uint64_t until,
                             const std::function<void(Group)>& each) const {
  if (from.address >= until) return true;
  try {
    LogReader reader(segments_, identity_, from, log_.durable());
    for (std::uint64_t address = from.address; address < until;) {
      auto group = reader.next();
      if (!group) segments_.report_damage(address, "a forced group is unreadable");
      address = group->end.address;
      each(*std::move(group));
    }
    return true;
  } catch (const Corrupt&) {
    if (!left_behind()) throw;  // Otherwise its files have been reused.
    return false;
  }
}

void LogTail::take(const Group& group, LogExcerpt& excerpt) {
  next_ = group.end;
  if (group.records.empty()) return;
  LogExcerpt::Entry entry{.group = GroupBytes::of(group), .parts_from = first_unfinished()};
  for (const LogRecord& record : group.records) {
    if (const auto* last = std::get_if<CommitRecord>(&record)) {
      unfinished_.erase(last->id);
      commit_ = std::max(commit_, last->commit);
    } else if (const auto* part = std::get_if<PartRecord>(&record)) {
      unfinished_.try_emplace(part->id, group.begin);
    } else if (const auto* extent = std::get_if<ExtentRecord>(&record)) {
      excerpt.extents.push_back(*extent);
    } else if (const auto* change = std::get_if<SharedAccountRecord>(&record)) {
      entry.revision = excerpt.account_records.emplace_back(**change).revision;
    } else if (std::holds_alternative<EpochRecord>(record)) {
      unfinished_.clear();
    }
  }
  entry.through = commit_;
  excerpt.groups.push_back(std::move(entry));
}

std::optional<LogPoint> LogTail::first_unfinished() const {
  if (unfinished_.empty()) return std::nullopt;
  return std::ranges::min(std::views::values(unfinished_), {}, &LogPoint::address);
}

bool LogTail::release_or_skip() {
  const MutexLock lock(mutex_);
  const bool skip = std::exchange(left_behind_, false);
  if (skip) {
    next_ = held_.resume;
    commit_ = held_.commit;
    unfinished_.clear();
  }
  held_ = {commit_, first_unfinished().value_or(next_)};
  return skip;
}

std::optional<ReplayPoint> LogTail::safe_point() const {
  const MutexLock lock(mutex_);
  return keeps_log() ? std::optional(held_) : std::nullopt;
}

void LogTail::release_through(const ReplayPoint& safe) {
  const MutexLock lock(mutex_);
  if (safe.resume.address < held_.resume.address || safe.resume.address > log_.durable()) return;
  held_ = safe;
  next_ = safe.resume;
  commit_ = safe.commit;
}

void LogTail::forget_follower() {
  const MutexLock lock(mutex_);
  knows_accounts_ = false;
  left_behind_ |= std::exchange(skipped_, false);
  next_ = held_.resume;
  commit_ = held_.commit;
  unfinished_.clear();
}

bool LogTail::left_behind() const {
  const MutexLock lock(mutex_);
  return left_behind_;
}

ReplayPoint LogTail::releasable(const ReplayPoint& cleaned, bool scarce) {
  if (limit_ == 0) return cleaned;
  const Time now = disk_.steady_now();
  const MutexLock lock(mutex_);
  if (!keeps_log_) {
    held_ = cleaned;
    next_ = cleaned.resume;
    commit_ = cleaned.commit;
    return cleaned;
  }
  const std::uint64_t held = excess(cleaned.resume.address, held_.resume.address);
  if (pressure_ && held_.resume.address >= pressure_->address) pressure_.reset();
  if (held == 0) return {std::min(held_.commit, cleaned.commit), cleaned.resume};

  const bool holds_a_file =
      held_.resume.address < round_down(cleaned.resume.address, identity_.segment_bytes);
  if (scarce && holds_a_file && !pressure_) pressure_ = {now, cleaned.resume.address};
  const bool over_limit = std::min(held, excess(cleaned.resume.address, followed_before_)) > limit_;
  const bool in_the_way = scarce && pressure_ && now - pressure_->since > longest_stall;
  // While it is waited for, only the commits that were under way can add to what it holds.
  if (!waits_for_follower_ && (over_limit || in_the_way)) {
    held_ = cleaned;
    left_behind_ = true;
  }
  return {std::min(held_.commit, cleaned.commit), held_.resume};
}

std::uint64_t LogTail::followed() const {
  const MutexLock lock(mutex_);
  return keeps_log() ? std::max(followed_before_, held_.resume.address) : followed_before_;
}

std::uint64_t LogTail::held_bytes() const {
  const MutexLock lock(mutex_);
  return keeps_log() ? excess(log_.durable(), held_.resume.address) : 0;
}

}  // namespace strake::storage
