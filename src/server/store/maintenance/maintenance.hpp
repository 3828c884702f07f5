#pragma once
#include <functional>
#include <set>

#include "store/commit/log_tail.hpp"
#include "store/disk_state.hpp"
#include "store/maintenance/cleaner.hpp"
#include "store/maintenance/give_way.hpp"
#include "store/maintenance/holds.hpp"
#include "store/maintenance/pacer.hpp"
#include "store/maintenance/scrub.hpp"
#include "store/space/space.hpp"
#include "store/state/checkpoints.hpp"

namespace strake::storage {

// Chooses the next step of background work. Thread-safe, and no caller ever waits for another.
class Maintenance {
 public:
  Maintenance(Disk& disk, const StoreOptions& options, Contents& contents, Segments& segments,
              const LogWriter& log, Checkpoints& checkpoints, Space& space, LogTail& tail,
              TailMemory& tail_memory);

  // Says whether it got anything done.
  bool step();
  // The part of a step that commits need and that never waits for the pages' disk.
  bool step_without_pages();
  // Notes in the root how far the log is forced, unless a checkpoint is under way.
  [[nodiscard]] bool try_record_log_end();
  // Writes a checkpoint. It is no progress if another is under way.
  [[nodiscard]] Progress checkpoint_now();
  // Whether a single server's log lacks the file that it wrote last.
  [[nodiscard]] bool log_was_removed() const;
  // Folds all redo, and has recovery begin at `end`, if there is room. No other thread may work.
  void store_all(const ReplayPoint& end);
  [[nodiscard]] std::uint64_t scrubbed_pages() const { return scrub_.pages_checked(); }
  // Grows the page file towards the room that it should keep.
  Progress reserve_pages();
  void note_disk(DiskState state);
  // Whether work that can wait should leave the disk to the log.
  [[nodiscard]] bool gives_way() const { return give_way_.now(); }
  // Commits wait while the backlog weighs more than this.
  [[nodiscard]] std::uint64_t backlog_limit() const { return backlog_limit_; }
  // Whether the backlog is longer than the cleaner means it to be.
  [[nodiscard]] bool is_behind() const {
    return contents_.backlog.weight() >= backlog_target_ / 16 * 15 + give_way_.debt();
  }
  // What it leaves alone for the other members of a cluster.
  [[nodiscard]] Holds& holds() { return holds_; }
  // Runs the job while no file of the log is reused or removed, unless one is just now.
  bool try_with_segments_fixed(const std::function<Progress()>& job) {
    return changing_segments_.take(job) == Progress::some;
  }

 private:
  // Lets one thread at a time do a job, and sends the others on.
  class Turn {
   public:
    template <class Job>
    Progress take(Job job) {
      if (taken_.exchange(true)) return Progress::none;
      const Progress progress = job();
      taken_ = false;
      return progress;
    }
    [[nodiscard]] bool taken() const { return taken_; }

   private:
    std::atomic<bool> taken_ = false;
  };

  struct Tally;

  bool do_jobs(bool eager);
  [[nodiscard]] bool others_only_read() const;
  void survey();
  void share_memory();
  // What the backlog may grow by while work gives way.
  [[nodiscard]] std::uint64_t slack() const;
  Progress share_memory_if_due();
  void resize_files(bool eager, Tally& tally);
  // Says whether it folded.
  bool write_pages(bool eager, Tally& tally);
  void make_room(Tally& tally);
  Progress with_a_slab(const std::function<Progress()>& job);
  [[nodiscard]] std::uint64_t growth_step() const;
  bool shrink_pages();
  Progress reserve_state();
  Progress find_room_for_trail();
  [[nodiscard]] bool waits_for_trail(const ReplayPoint& replay) const;
  bool find_room_for_state();
  // Renames a file that the log can do without. Call it with the turn for checkpoints.
  bool hand_over_segment(const std::string& name);
  void reserve_for_changes();
  void note_idle_step();
  [[nodiscard]] bool soon_short() const { return space_.short_after(backlog_limit_ / 2); }
  void read_doubtful_sectors();
  Progress mend();
  Progress compact_set_aside(bool eager);
  Progress extend_log();
  bool remove_spare(bool eager);
  // By a segment, unless it would then end too soon. The file past its end is then the caller's.
  bool shorten_log(const std::function<std::uint64_t()>& least_end);
  bool lend_log_to(const std::string& folder);
  [[nodiscard]] bool slabs_awaited() const;
  Progress checkpoint(bool eager);
  void copy_check_outs();
  Progress draft_checkpoint();
  Progress record_log_end();
  void require_log();

  Disk& disk_;
  const StoreOptions options_;
  Contents& contents_;
  Segments& segments_;
  const LogWriter& log_;
  Checkpoints& checkpoints_;
  Space& space_;
  LogTail& tail_;
  TailMemory& tail_memory_;
  Cleaner cleaner_;
  Pacer pacer_;
  GiveWay give_way_{contents_.backlog};
  Holds holds_{disk_, segments_, options_.held_log_bytes};
  std::uint64_t cleaned_at_checkpoint_;
  Time log_end_recorded_ = disk_.steady_now();
  std::atomic<Time> log_seen_ = disk_.steady_now();
  Time refusals_aged_ = disk_.steady_now();
  Time checkpointed_ = disk_.steady_now();
  Time drafted_;
  Time memory_shared_;
  std::uint64_t backlog_when_shared_ = 0;
  Scrub scrub_{disk_, contents_, checkpoints_, options_.scrub_period};
  std::optional<CommitNumber> check_outs_copied_;  // Of the image. None until the first try.
  bool checkpoint_wanted_ = false;
  std::atomic<bool> checkpoint_failed_ = false;
  std::atomic<unsigned> stepping_ = 0;  // How many threads are in step().
  std::atomic<std::uint64_t> steps_since_mending_ = 0;
  std::atomic<std::uint64_t> steps_since_retrying_ = 0;  // A slab that is set aside.
  std::set<std::string> lent_in_vain_;                   // Folders.
  std::atomic<std::uint64_t> steps_ = 0;
  std::atomic<std::uint64_t> stuck_steps_ = 0;
  std::atomic<std::uint64_t> backlog_limit_ = 0;
  // The cleaner keeps the backlog below this if it can, unless it has had to give way.
  std::atomic<std::uint64_t> backlog_target_ = 0;
  Turn changing_segments_;
  Turn checkpointing_;
  Turn resizing_pages_;
  Turn tending_;
  Turn compacting_;
  Turn mending_;
  Turn warming_;
  Turn scrubbing_;
  Turn sharing_memory_;
  Turn indexing_trail_;
};

}  // namespace strake::storage
