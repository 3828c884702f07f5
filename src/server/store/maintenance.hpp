#pragma once
#include "store/cleaner.hpp"
#include "store/log_tail.hpp"
#include "store/pacer.hpp"
#include "store/space.hpp"
#include "store/state/checkpoints.hpp"
#include "store/state/state_scrub.hpp"

namespace strake::storage {

// Chooses the next step of background work. Thread-safe, and no caller ever waits for another.
class Maintenance {
 public:
  Maintenance(Disk& disk, const StoreOptions& options, Contents& contents, Segments& segments,
              const LogWriter& log, Checkpoints& checkpoints, Space& space, LogTail& tail,
              TailMemory& tail_memory);

  // Both say whether they got anything done. The second is the part that never waits for the pages'
  // disk.
  bool step();
  bool absorb();
  void note_disk(DiskState state) { pacer_.note_disk(state); }
  // Commits wait while the backlog weighs more than this.
  [[nodiscard]] std::uint64_t backlog_limit() const { return pacer_.tail_limit(); }
  // Whether a restart would forget some damage that has been found, or mended.
  [[nodiscard]] bool damage_unsaved() const {
    return contents_.index.damage_changes() != damage_changes_saved_;
  }

  [[nodiscard]] std::uint64_t damaged_files() const { return state_scrub_.damaged_files(); }

 private:
  // Lets one thread at a time do a job, and sends the others on. For them it is still out of
  // room if it last was.
  class Turn {
   public:
    template <class Job>
    Progress take(Job job) {
      if (taken_.exchange(true)) return out_of_room_ ? Progress::no_room : Progress::unknown;
      const Progress progress = job();
      out_of_room_ = progress == Progress::no_room;
      taken_ = false;
      return progress;
    }
    [[nodiscard]] bool taken() const { return taken_; }

   private:
    std::atomic<bool> taken_ = false;
    std::atomic<bool> out_of_room_ = false;
  };

  struct Tally;

  bool absorb_some();
  void resize_files(const Plan& plan, bool eager, Tally& tally);
  void write_pages(const Plan& plan, bool eager, Tally& tally);
  Progress fold(std::uint64_t bytes);
  void judge_room(const Plan& plan, bool eager, const Tally& tally);
  Progress extend_log();
  Progress remove_spare(const Plan& plan, bool eager);
  Progress checkpoint(const Plan& plan, bool eager);

  const StoreOptions options_;
  Contents& contents_;
  Segments& segments_;
  const LogWriter& log_;
  Checkpoints& checkpoints_;
  Space& space_;
  LogTail& tail_;
  Absorber absorber_;
  Cleaner cleaner_;
  Pacer pacer_;
  StateScrub state_scrub_;
  std::uint64_t cleaned_at_checkpoint_;
  std::atomic<std::uint64_t> damage_changes_saved_ = 0;
  std::atomic<Time> next_giving_back_{};
  std::atomic<int> folders_ = 0;  // Threads that are folding.
  std::atomic<bool> fold_out_of_room_ = false;
  Turn changing_segments_;
  Turn checkpointing_;
  Turn tending_;
  Turn compacting_;
  Turn warming_;
  Turn scrubbing_;
};

}  // namespace strake::storage
