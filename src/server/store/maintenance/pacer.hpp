#pragma once
#include "base/mutex.hpp"
#include "store/disk_state.hpp"
#include "store/state/backlog.hpp"

namespace strake::storage {

// Decides how much redo to fold, and when. No I/O or clock. Thread-safe.
//
// The longer redo waits, the more changes share one write of a page. So folding earns its bytes
// from the incoming log, at a rate that rises as the backlog nears its target. The backlog settles
// wherever that balances, and the writes come evenly, with no bursts for the log to queue behind.
//
// After a quiet spell, nearly every change is the first to its page, and costs a whole image. A
// busy server or a slow disk has nothing to spare for that wave, so folding starts at once, gently.
// It also looks ahead to what each part of the backlog will cost, and plans a steady rate that gets
// through such a wave in time (journal/182).
//
// On a saturated disk it speeds up later, and pays for compaction's writes too. That relieves the
// log at once, and the longer backlog saves writes afterwards.
class Pacer {
 public:
  Pacer(const StoreOptions& options, const Backlog& backlog)
      : batch_(options.batch_bytes), quiet_steps_(options.quiet_steps), backlog_(backlog) {}

  // The bytes of page images so far.
  struct Written {
    std::uint64_t by_folds = 0;
    std::uint64_t in_all = 0;
  };
  // Whether it is time for a fold of write_size().
  [[nodiscard]] bool allows(std::uint64_t backlog_target, Written written);

  void note_disk(DiskState state) { disk_ = state; }
  [[nodiscard]] bool disk_is_quick() const { return disk_ == DiskState::quick; }
  [[nodiscard]] std::uint64_t write_size() const { return disk_is_quick() ? batch_ / 8 : batch_; }

  // A store with hardly any commits clears its backlog, so that it frees space and restarts fast.
  void note_idle_step();
  [[nodiscard]] bool quiet() const { return quiet_; }

 private:
  const std::uint64_t batch_;
  const std::uint64_t quiet_steps_;
  const Backlog& backlog_;
  Mutex mutex_;
  double credit_ STRAKE_GUARDED_BY(mutex_) = 0;
  std::uint64_t weight_credited_ STRAKE_GUARDED_BY(mutex_) = 0;
  double planned_rate_ STRAKE_GUARDED_BY(mutex_) = 0;
  std::uint64_t weight_when_planned_ STRAKE_GUARDED_BY(mutex_) = 0;
  Written debited_ STRAKE_GUARDED_BY(mutex_);
  std::uint64_t idle_steps_ STRAKE_GUARDED_BY(mutex_) = 0;
  std::uint64_t weight_before_idle_steps_ STRAKE_GUARDED_BY(mutex_) = 0;
  std::atomic<bool> quiet_ = false;
  std::atomic<DiskState> disk_ = DiskState::quick;
};

}  // namespace strake::storage
