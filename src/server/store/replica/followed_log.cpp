#include "store/replica/followed_log.hpp"

#include "store/log/records.hpp"

namespace strake {

void FollowedLog::open(std::uint64_t log_end) {
  const MutexLock lock(mutex_);
  open_ = true;
  collected_.log_end = std::max(collected_.log_end, log_end);
}

void FollowedLog::close() {
  {
    const MutexLock lock(mutex_);
    open_ = false;
  }
  std::ignore = take();
}

void FollowedLog::add(const storage::Group& group, const Snapshot& state) {
  const MutexLock lock(mutex_);
  collected_.log_end = group.end.address;
  if (!open_) return;
  collected_.states.push_back(state);
  for (const storage::LogRecord& record : group.records) {
    if (const auto* extent = std::get_if<ExtentRecord>(&record)) {
      collected_.extents.push_back(*extent);
    } else if (const auto* change = std::get_if<storage::SharedAccountRecord>(&record)) {
      collected_.accounts.push_back(**change);
    }
  }
}

Followed FollowedLog::take() {
  const MutexLock lock(mutex_);
  return std::exchange(collected_, {.log_end = collected_.log_end});
}

}  // namespace strake
