#include "store/log_tail.hpp"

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
         std::holds_alternative<SharedAccountRecord>(record);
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

void LogTail::feed(std::function<void()> wake) {
  const std::lock_guard lock(mutex_);
  wake_ = std::move(wake);
  fed_.clear();
}

void LogTail::on_sealed(const Group& group) {
  const std::lock_guard lock(mutex_);
  if (!wake_) return;
  fed_.push_back({group.begin, group.end, {}, group.time, group.bytes});
  while (group.begin.address - fed_.front().begin.address > most_fed_bytes) fed_.pop_front();
  if (std::ranges::any_of(group.records, is_awaited)) wake_();
}

void LogTail::on_force_ended(bool failed) {
  {
    const std::lock_guard lock(mutex_);
    force_failed_ |= failed;
  }
  force_ended_.notify_one();
}

bool LogTail::await_forced(Duration patience) {
  const auto forced = [this] { return log_.durable() >= next_.address; };
  std::unique_lock lock(mutex_);
  force_ended_.wait_for(lock, patience, [&] { return forced() || force_failed_; });
  if (force_failed_ && !forced()) throw DiskError("the database's log could not be written");
  return forced();
}

LogExcerpt LogTail::read() {
  const bool skipped = release_or_skip();
  LogExcerpt excerpt{.after = commit_, .skipped = skipped};
  if (skipped) knows_accounts_ = false;
  const std::uint64_t forced = log_.durable();
  const std::uint64_t from = next_.address;
  std::deque<Group> fed = fed_from(from);
  std::vector<Group> groups = read_from_disk(fed.empty() ? forced : fed.front().begin.address);
  if (!std::exchange(knows_accounts_, true)) excerpt.accounts = accounts_.before(from);
  for (Group& group : groups) take(std::move(group), excerpt);
  for (Group& group : fed) {
    if (group.begin.address != next_.address) break;
    // What has been forced must not wait for what has not, since the log's disk may be failing.
    const bool has_news = !excerpt.commits.empty() || !excerpt.account_records.empty();
    if (has_news && group.end.address > log_.durable()) break;
    const Buffer body = group.bytes.part(group_header, group.bytes.size() - group_header);
    group.records = Decoder(body, 0).get<std::vector<LogRecord>>();
    take(std::move(group), excerpt);
  }
  excerpt.more = next_.address < forced;
  return excerpt;
}

std::deque<Group> LogTail::fed_from(std::uint64_t address) {
  const std::lock_guard lock(mutex_);
  while (!fed_.empty() && fed_.front().begin.address < address) fed_.pop_front();
  return fed_;
}

std::vector<Group> LogTail::read_from_disk(std::uint64_t forced) const {
  std::vector<Group> groups;
  if (next_.address >= forced) return groups;
  const std::uint64_t enough = std::min(forced, next_.address + excerpt_bytes);
  try {
    LogReader reader(segments_, identity_, next_, forced);
    for (std::uint64_t address = next_.address; address < enough;) {
      auto group = reader.next();
      if (!group) segments_.report_damage(address, "a forced group is unreadable");
      address = groups.emplace_back(std::move(*group)).end.address;
    }
  } catch (const Corrupt&) {
    if (!left_behind()) throw;  // Otherwise its files have been reused.
  }
  return groups;
}

void LogTail::take(Group group, LogExcerpt& excerpt) {
  reassembler_.read(group, [&]<class Item>(const Item& item) {
    if constexpr (std::is_same_v<Item, Reassembled>) {
      if (item.number <= commit_) return;
      commit_ = item.number;
      WholeCommit& commit = excerpt.commits.emplace_back(WholeCommit{item.number, group.time});
      for (const Reassembled::Part& part : item.parts) commit.parts.push_back(part.redo);
    } else if constexpr (std::is_same_v<Item, ExtentRecord>) {
      excerpt.extents.push_back(item);
    }
  });
  for (const LogRecord& any : group.records) {
    if (const auto* record = std::get_if<SharedAccountRecord>(&any)) {
      excerpt.account_records.push_back(**record);
    }
  }
  next_ = group.end;
}

bool LogTail::release_or_skip() {
  const std::lock_guard lock(mutex_);
  const bool skip = std::exchange(left_behind_, false);
  if (skip) {
    next_ = held_.resume;
    commit_ = held_.commit;
    reassembler_ = {};
  }
  held_ = {commit_, reassembler_.resume(next_)};
  return skip;
}

std::optional<ReplayPoint> LogTail::safe_point() const {
  const std::lock_guard lock(mutex_);
  return limit_ == 0 ? std::nullopt : std::optional(held_);
}

void LogTail::release_through(const ReplayPoint& safe) {
  const std::lock_guard lock(mutex_);
  if (safe.resume.address < held_.resume.address || safe.resume.address > log_.durable()) return;
  held_ = safe;
  next_ = safe.resume;
  commit_ = safe.commit;
}

bool LogTail::left_behind() const {
  const std::lock_guard lock(mutex_);
  return left_behind_;
}

ReplayPoint LogTail::releasable(const ReplayPoint& cleaned, bool scarce) {
  if (limit_ == 0) return cleaned;
  const Time now = disk_.steady_now();
  const std::lock_guard lock(mutex_);
  const std::uint64_t held = excess(cleaned.resume.address, held_.resume.address);
  if (pressure_ && held_.resume.address >= pressure_->address) pressure_.reset();
  if (held == 0) return {std::min(held_.commit, cleaned.commit), cleaned.resume};

  const bool holds_a_file =
      held_.resume.address < round_down(cleaned.resume.address, identity_.segment_bytes);
  if (scarce && holds_a_file && !pressure_) pressure_ = {now, cleaned.resume.address};
  const bool over_limit = std::min(held, excess(cleaned.resume.address, followed_before_)) > limit_;
  if (over_limit || (scarce && pressure_ && now - pressure_->since > longest_stall)) {
    held_ = cleaned;
    left_behind_ = true;
  }
  return {std::min(held_.commit, cleaned.commit), held_.resume};
}

std::uint64_t LogTail::followed() const {
  const std::lock_guard lock(mutex_);
  return limit_ == 0 ? followed_before_ : std::max(followed_before_, held_.resume.address);
}

std::uint64_t LogTail::held_bytes() const {
  const std::lock_guard lock(mutex_);
  return limit_ == 0 ? 0 : excess(log_.durable(), held_.resume.address);
}

}  // namespace strake::storage
