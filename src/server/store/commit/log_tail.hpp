#pragma once
#include <map>

#include "base/mutex.hpp"
#include "store/log/log_excerpt.hpp"
#include "store/log/writer.hpp"
#include "store/state/root.hpp"

namespace strake::storage {

// The log that a follower wants has been let go. Its next excerpt skips.
class LeftBehind : public Error {
 public:
  using Error::Error;
};

// Lets one follower, the archiver, read the log, and keeps the log that it has not yet stored. A
// follower that keeps up gets each group from memory, while the log's disk is still forcing it.
//
// The log is kept by holding the checkpoint's replay point back, so it is kept across restarts too.
// Unless it is required, a follower is left behind rather than allowed to stop commits: once it
// holds more than its limit, or trails the cleaner for more than a moment while the log's disk is
// short of space.
//
// In a cluster a group counts as forced only once it is durable, since until then it may be cut.
class LogTail {
 public:
  // Is told of each group by the log's writer, and must not call the store.
  class Listener {
   public:
    virtual ~Listener() = default;
    // One is being forced that somebody will wait for, and can be read at once.
    virtual void on_news() = 0;
    virtual void on_force_ended() = 0;
    [[nodiscard]] virtual bool keeps_up() { return true; }
    // The newest commit that it is known to have made safe.
    [[nodiscard]] virtual CommitNumber stored() { return 0; }
  };

  LogTail(const Disk& disk, const Segments& segments, const LogWriter& log, const Root& root,
          const AccountHistory& accounts, std::uint64_t limit);

  // Whether to keep log for a follower, which it does at first. If not, there may be none, and one
  // that comes later begins where the cleaner is.
  void keep_log(bool keep) { keeps_log_ = keep; }
  // If so, commits are admitted only while a follower listens and keeps up, and none that it lacks
  // may be confirmed, even if it is visible.
  void require_follower(bool required) { requires_follower_ = waits_for_follower_ = required; }
  // Only the part of that which lets no log go that it lacks. It is for a store that confirms
  // nothing itself, but may hold commits that another has left in doubt.
  void wait_for_follower(bool waits) { waits_for_follower_ = waits; }
  // Where the log begins that a follower keeps for good, since it is waited for and is not coming.
  [[nodiscard]] std::optional<std::uint64_t> pinned_from() const;
  [[nodiscard]] bool admits_commits() const;
  [[nodiscard]] CommitNumber last_confirmable() const;
  // From now on an excerpt may end with the group that is being forced, so that the follower can
  // force it too. Null ends that.
  void feed(Listener* listener);
  [[nodiscard]] bool is_fed() const { return is_fed_; }
  // For the log's writer, before and after it forces a group. The second is also for when more
  // becomes durable.
  void on_sealed(const Group& group);
  void on_force_ended(bool failed);

  // The next stretch of the log. The follower thereby says that it has made the last one safe.
  // After a restart it may repeat, and past its limit it skips. Throws Corrupt.
  [[nodiscard]] LogExcerpt read();
  // Whether the log has forced all that was read. Until then the follower may not let the excerpt
  // count, nor read another. Throws DiskError if it never will. It takes no lock.
  [[nodiscard]] bool is_confirmed() const;
  // Gives the groups that lie between `parts_from` and an entry of the last excerpt. Throws
  // LeftBehind or Corrupt.
  void read_before(const LogExcerpt::Entry& entry,
                   const std::function<void(const GroupBytes&)>& each) const;
  // In a cluster only the primary has a follower, and each standby keeps the log from where that
  // has got to. The first gives nothing if no log is kept.
  [[nodiscard]] std::optional<ReplayPoint> safe_point() const;
  void release_through(const ReplayPoint& safe);
  // The follower has gone. The next begins with the last excerpt that this one was given.
  void forget_follower();
  // For maintenance: how much of what is `cleaned` a checkpoint may let go.
  [[nodiscard]] ReplayPoint releasable(const ReplayPoint& cleaned, bool scarce);
  [[nodiscard]] std::uint64_t held_bytes() const;
  // How far the follower has ever come, as a log address. Only what follows counts against the
  // limit, though a restart gives it earlier log again.
  [[nodiscard]] std::uint64_t followed() const;

 private:
  // The disk has needed the log before `address` back. Lesser progress does not end that.
  struct Pressure {
    Time since;
    std::uint64_t address = 0;
  };

  [[nodiscard]] bool keeps_log() const { return limit_ > 0 && keeps_log_; }
  // Says whether it skipped.
  bool release_or_skip();
  [[nodiscard]] bool left_behind() const;
  [[nodiscard]] std::deque<Group> fed_from(std::uint64_t address);
  // Gives the groups that begin before `until`, and says whether their files were still there.
  bool read_from_disk(LogPoint from, std::uint64_t until,
                      const std::function<void(Group)>& each) const;
  void take(const Group& group, LogExcerpt& excerpt);
  [[nodiscard]] std::optional<LogPoint> first_unfinished() const;

  const Disk& disk_;
  const Segments& segments_;
  const LogWriter& log_;
  const AccountHistory& accounts_;
  const Identity identity_;
  const std::uint64_t limit_;
  const std::uint64_t followed_before_;

  // The follower's.
  bool knows_accounts_ = false;
  bool skipped_ = false;  // And no excerpt has said so yet.
  LogPoint next_;
  CommitNumber commit_;
  std::map<TransactionId, LogPoint> unfinished_;  // The group of the first part of each.

  mutable Mutex mutex_;
  ReplayPoint held_ STRAKE_GUARDED_BY(mutex_);
  bool left_behind_ STRAKE_GUARDED_BY(mutex_) = false;
  std::optional<Pressure> pressure_ STRAKE_GUARDED_BY(mutex_);
  Listener* listener_ STRAKE_GUARDED_BY(mutex_) = nullptr;
  std::deque<Group> fed_ STRAKE_GUARDED_BY(mutex_);  // The newest. Only their bytes have the redo.
  std::atomic<bool> is_fed_ = false;
  std::atomic<bool> keeps_log_ = true;
  std::atomic<bool> requires_follower_ = false;
  std::atomic<bool> waits_for_follower_ = false;
  std::atomic<bool> force_failed_ = false;
};

}  // namespace strake::storage
