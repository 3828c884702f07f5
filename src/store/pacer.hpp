#pragma once
#include "store/backlog.hpp"
#include "store/disk_state.hpp"

namespace strake::storage {

// Decides how much redo to fold, and when. No I/O or clock. Thread-safe.
//
// The longer redo waits, the more changes share one write of a page. So folding earns its bytes
// from the incoming log, at a rate that rises as the backlog nears its limit. The backlog settles
// wherever that balances, and the writes come evenly, with no bursts for the log to queue behind.
//
// After a quiet spell, nearly every change is the first to its page, and costs a whole image. A
// busy server or a slow disk has nothing to spare for that wave, so folding starts at once, gently.
// It keeps to that gentle rate on a saturated disk, where the rest of the backlog is a buffer.
class Pacer {
 public:
  Pacer(const StoreOptions& options, const Backlog& backlog)
      : batch_(options.batch_bytes), quiet_steps_(options.quiet_steps), backlog_(backlog) {}

  // Whether it is time for a fold that writes `bytes`. `folded` counts all that folds have written.
  [[nodiscard]] bool allows(std::uint64_t backlog_limit, std::uint64_t folded, std::uint64_t bytes);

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
  std::mutex mutex_;
  double credit_ = 0;
  std::uint64_t weight_credited_ = 0;
  std::uint64_t folded_ = 0;
  std::uint64_t idle_steps_ = 0;
  std::uint64_t weight_before_idle_steps_ = 0;
  std::atomic<bool> quiet_ = false;
  std::atomic<DiskState> disk_ = DiskState::quick;
};

}  // namespace strake::storage
