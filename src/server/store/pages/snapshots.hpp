#pragma once
#include <atomic>
#include <deque>
#include <map>
#include <set>

#include "base/mutex.hpp"
#include "store/store.hpp"

namespace strake::storage {

// The live snapshots, and for each the pages that keep an old version for it. Thread-safe.
// Snapshots begin only at the newest state, so what none of them can see is unseen for ever.
class Snapshots : public std::enable_shared_from_this<Snapshots> {
 public:
  // Pins a state that is later than all before it.
  [[nodiscard]] Snapshot pin(CommitNumber commit);
  // A revision's state is not listed here, since KeptImages has its versions. It expires only when
  // the second is called.
  [[nodiscard]] static Snapshot of_revision(CommitNumber commit);
  static void end_revision(const Snapshot& state);

  [[nodiscard]] std::optional<CommitNumber> newest_before(CommitNumber commit) const;
  [[nodiscard]] std::optional<CommitNumber> oldest_from(CommitNumber commit) const;

  // The live states that Snapshot::for_backup() holds, ascending.
  [[nodiscard]] std::vector<CommitNumber> backups() const;
  [[nodiscard]] bool has_backups() const { return has_backups_; }

  // Has `page` turn up in take_released() once `snapshot` has ended. That is the newest
  // to see the page's `version`.
  void keep(CommitNumber snapshot, PageId page, CommitNumber version);
  // A page that many snapshots have left comes once, since one pruning does for all.
  [[nodiscard]] std::vector<PageId> take_released(std::size_t limit);

  // Ends the oldest snapshot, or the oldest of a user whose snapshots keep more than that one. Only
  // those before the one that the store's owner has made current can end. With `spare_backups`, a
  // backup's ends only if no other can. `excess` is the part of the old versions that must go, and
  // so much of that user's snapshots end at once.
  bool expire_oldest(bool spare_backups, double excess);
  // Whether either of the last two has anything to give.
  [[nodiscard]] bool can_release() const;
  // Ends the oldest state that only backups hold, unless take_released() has yet to give what
  // another left.
  bool expire_backup();
  [[nodiscard]] bool can_expire_backup() const;
  [[nodiscard]] bool has_released() const;

 private:
  friend Snapshot;
  friend struct Snapshot::Pin;
  class BackupHold;
  struct Live {
    Snapshot::Pin* pin = nullptr;
    std::vector<PageId> pages;
    std::vector<CommitNumber> sample;  // The version of every `stride`th of those.
    std::size_t stride = 1;
  };
  using States = std::vector<std::map<CommitNumber, Live>::iterator>;

  // About how many old versions any of these states sees. They ascend, and there is at least one.
  [[nodiscard]] double seen_by(std::span<const States::value_type> states) const
      STRAKE_REQUIRES(mutex_);
  // One user's states, without those that it shares with users who keep far less, unless all are
  // so.
  [[nodiscard]] States sparing_the_modest(States states, std::span<const States> users) const
      STRAKE_REQUIRES(mutex_);
  // Says whether there were any.
  bool append_released(std::vector<PageId>& taken, std::size_t limit);
  [[nodiscard]] bool oldest_is_expendable() const STRAKE_REQUIRES(mutex_);
  [[nodiscard]] std::optional<CommitNumber> expendable_backup() const STRAKE_REQUIRES(mutex_);
  void unpin(CommitNumber commit);
  void release(std::map<CommitNumber, Live>::iterator snapshot) STRAKE_REQUIRES(mutex_);

  std::atomic<CommitNumber> current_ = 0;
  mutable Mutex mutex_;
  std::map<CommitNumber, Live> live_ STRAKE_GUARDED_BY(mutex_);
  std::multiset<CommitNumber> backups_ STRAKE_GUARDED_BY(mutex_);
  std::atomic<bool> has_backups_ = false;
  // See Snapshot::note_viewers().
  std::vector<std::vector<CommitNumber>> users_ STRAKE_GUARDED_BY(mutex_);
  std::deque<std::vector<PageId>> released_ STRAKE_GUARDED_BY(mutex_);
};

}  // namespace strake::storage
