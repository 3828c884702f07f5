#pragma once
#include <deque>

#include "model/redo.hpp"
#include "store/accounts.hpp"
#include "store/history_changes.hpp"
#include "store/options.hpp"
#include "store/progress.hpp"
#include "store/state/page_owners.hpp"
#include "store/trail/indexing.hpp"

namespace strake::trail {

using storage::Progress;

// Who changed what, and when: an entry for each commit and each change to the accounts. Every
// member derives it from its own log. docs/internals/trail.md has the design.
//
// 1. An entry is added in memory before any state has its commit, and before that can be folded.
// 2. The entries are saved before a checkpoint lets their log go. On a full disk, the log stays.
// 3. Each start begins a volume at the replay point. That overrides whatever earlier volumes have
//    past it, so nothing that a crash may have torn is ever needed.
// 4. An entry keeps its position for good. A new history begins after the last one that was kept.
// 5. A volume goes only if it is sure to have passed a limit, whatever the time of day has done.
//
// One thread at a time may add, one may save or trim, and one may index. Any may read.
class Trail {
 public:
  struct Status {
    std::uint64_t bytes = 0;
    TrailPosition begins;
    std::string damage;  // The newest gap that anybody has met, if it is still in the trail.
  };

  Trail(Disk& disk, const TrailOptions& options) : disk_(disk), options_(options) {}
  Trail(const Trail&) = delete;
  Trail& operator=(const Trail&) = delete;
  ~Trail() = default;

  // Finds the files, and changes none. Entries up to `replayed` will not be added again, and later
  // ones may belong to histories that have `ended`. If the folder has just been `adopted`, all of
  // its log does.
  void open(std::uint64_t history, Mark replayed, std::span<const EndedHistory> ended = {},
            bool adopted = false);
  // Once that log has been replayed: what follows is of the present history.
  void enter();
  // For a restore, in place of open(): the next entry follows this position. A later one of the
  // same history leaves a gap.
  void continue_at(TrailPosition position);

  // These never wait for the disk, and ignore what the trail has already. A commit with no note is
  // of an earlier format, and the trail begins after it.
  void add(CommitNumber commit, WallTime time, Bytes note, std::span<const Redo* const> parts,
           const storage::PageOwners& owners);
  void add(const AccountRecord& record);
  void add(const Entry& entry);

  // Saving, trimming and indexing throw DiskError if a write fails. This makes all entries durable,
  // or says that the disk has no room.
  bool save();
  // The same, if enough are waiting.
  [[nodiscard]] Progress save_if_due();
  // Whether the last of those failed.
  [[nodiscard]] bool lacks_room() const { return lacks_room_; }
  // How much is unsaved, as a share of the most that memory should keep.
  [[nodiscard]] double backlog() const;
  [[nodiscard]] bool has_unsaved() const;
  // Removes a volume that has passed the limits, and the files that nothing needs.
  [[nodiscard]] Progress trim();
  [[nodiscard]] Progress index_some();
  // For a restore, which has one thread, and learns as it goes how much room there is.
  void set_limit(std::uint64_t bytes) { options_.bytes = bytes; }

  [[nodiscard]] Disk& disk() const { return disk_; }
  [[nodiscard]] Shelf shelf() const;
  void note_gap(std::uint64_t history, Gap gap);
  // Has it made again.
  void note_damage(Index& index) { may_need_indexing_ = index.damaged = true; }
  [[nodiscard]] Status status() const;

 private:
  using Kind = VolumeName::Kind;
  // What the last save that failed has shown.
  struct Shortage {
    std::uint64_t lacked = 0;
    std::uint64_t free = 0;
    Time retry_at;
  };

  void find_files();
  void pass_ended_histories() STRAKE_REQUIRES(mutex_);
  void shelve(Volume volume) STRAKE_REQUIRES(mutex_);
  void begin_volume(Kind kind, std::uint64_t history, Mark after) STRAKE_REQUIRES(mutex_);
  void begin_history(TrailPosition position) STRAKE_REQUIRES(mutex_);
  void discard(const Volume& volume) STRAKE_REQUIRES(mutex_);
  void discard_unsaved() STRAKE_REQUIRES(mutex_);
  void append(Mark mark, WallTime time, Bytes entry);
  void fill(Mark mark, WallTime time, Bytes entry) STRAKE_REQUIRES(mutex_);
  [[nodiscard]] bool is_last_unused() const STRAKE_REQUIRES(mutex_) {
    return volumes_.back().blocks() == 0 && filling_.empty();
  }
  void end_block() STRAKE_REQUIRES(mutex_);
  [[nodiscard]] Block open_block() const STRAKE_REQUIRES(mutex_);
  [[nodiscard]] Volume* find(std::uint64_t id) STRAKE_REQUIRES(mutex_);
  [[nodiscard]] std::uint64_t bytes() const STRAKE_REQUIRES(mutex_);
  [[nodiscard]] std::uint64_t unsaved_bytes() const STRAKE_REQUIRES(mutex_);
  [[nodiscard]] bool save(const Volume& volume);
  // Nothing until the time of day has run steadily for a while.
  [[nodiscard]] std::optional<WallTime> settled_time();
  [[nodiscard]] bool is_oldest_in_excess() const STRAKE_REQUIRES(mutex_);
  [[nodiscard]] bool is_oldest_expired(WallTime now) const STRAKE_REQUIRES(mutex_);
  // Says whether it has gone on to work on the volume.
  [[nodiscard]] bool index(const Shelf& shelf, std::size_t place);
  void give_back_room(const Volume& volume);
  void adopt(const std::shared_ptr<Index>& index);

  Disk& disk_;
  TrailOptions options_;

  EntryPacker packer_;                                        // For the thread that adds.
  Shortage shortage_;                                         // For the one that saves.
  std::optional<std::pair<WallTime, Time>> last_clock_step_;  // Likewise. A start counts as one.
  std::optional<IndexMerger> merger_;  // These two are for the one that indexes.
  Time retry_index_at_ = Time::min();
  std::atomic<bool> may_need_indexing_ = true;
  std::atomic<bool> lacks_room_ = false;

  mutable Mutex mutex_;
  std::vector<Volume> volumes_ STRAKE_GUARDED_BY(mutex_);  // Entries go to the last.
  Mark newest_ STRAKE_GUARDED_BY(mutex_);
  // The histories whose ends the replay has yet to reach, and the one that follows them.
  std::deque<EndedHistory> unreached_ STRAKE_GUARDED_BY(mutex_);
  std::uint64_t present_ STRAKE_GUARDED_BY(mutex_) = 0;
  // The block that is being filled.
  std::vector<std::byte> filling_ STRAKE_GUARDED_BY(mutex_);
  Mark filling_after_ STRAKE_GUARDED_BY(mutex_);
  std::optional<std::uint32_t> first_entry_ STRAKE_GUARDED_BY(mutex_);
  std::uint64_t last_number_ STRAKE_GUARDED_BY(mutex_) = 0;
  std::vector<std::string> unneeded_ STRAKE_GUARDED_BY(mutex_);                 // Files.
  std::optional<std::pair<std::uint64_t, Gap>> gap_ STRAKE_GUARDED_BY(mutex_);  // With its history.
};

}  // namespace strake::trail
