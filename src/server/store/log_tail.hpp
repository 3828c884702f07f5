#pragma once
#include <condition_variable>

#include "store/log/reassembler.hpp"
#include "store/log/writer.hpp"
#include "store/state/root.hpp"

namespace strake::storage {

// Lets one follower read the log, and keeps for it what it has yet to make safe. One that keeps up
// can have each group from memory, while the log's disk is still forcing it.
//
// The log is kept by holding the checkpoint's replay point back, so it is kept across restarts too.
// A follower is left behind rather than allowed to stop commits: once it holds more than its limit,
// or trails the cleaner for more than a moment while the log's disk is short of space.
//
// In a cluster a group counts as forced only once it is durable, since until then it may be cut.
class LogTail {
 public:
  LogTail(const Disk& disk, const Segments& segments, const LogWriter& log, const Root& root,
          const AccountHistory& accounts, std::uint64_t limit);

  // From now on the follower is fed, and woken for each commit and change to the accounts. Null
  // ends that.
  void feed(std::function<void()> wake);
  // For the log's writer, before and after it forces a group. The second is also for when more
  // becomes durable.
  void on_sealed(const Group& group);
  void on_force_ended(bool failed);

  // For the follower, which thereby says that it has made the last excerpt safe. Throws Corrupt.
  [[nodiscard]] LogExcerpt read();
  // Whether the log has forced all that was read, within `patience`. Throws DiskError if it never
  // will.
  [[nodiscard]] bool await_forced(Duration patience);
  // In a cluster only the primary has a follower, and each standby keeps the log from where that
  // has got to. The first gives nothing if no log is kept.
  [[nodiscard]] std::optional<ReplayPoint> safe_point() const;
  void release_through(const ReplayPoint& safe);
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

  // Says whether it skipped.
  bool release_or_skip();
  [[nodiscard]] bool left_behind() const;
  [[nodiscard]] std::deque<Group> fed_from(std::uint64_t address);
  [[nodiscard]] std::vector<Group> read_from_disk(std::uint64_t forced) const;
  void take(Group group, LogExcerpt& excerpt);

  const Disk& disk_;
  const Segments& segments_;
  const LogWriter& log_;
  const AccountHistory& accounts_;
  const Identity identity_;
  const std::uint64_t limit_;
  const std::uint64_t followed_before_;

  // The follower's.
  bool knows_accounts_ = false;
  LogPoint next_;
  CommitNumber commit_;
  Reassembler reassembler_;

  mutable std::mutex mutex_;
  ReplayPoint held_;
  bool left_behind_ = false;
  std::optional<Pressure> pressure_;
  std::function<void()> wake_;
  std::deque<Group> fed_;  // The newest, with their bytes but not their records.
  std::condition_variable force_ended_;
  bool force_failed_ = false;
};

}  // namespace strake::storage
