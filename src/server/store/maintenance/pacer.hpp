#pragma once
#include "base/mutex.hpp"
#include "store/options.hpp"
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
class Pacer {
 public:
  Pacer(const StoreOptions& options, const Backlog& backlog)
      : batch_(options.batch_bytes), quiet_steps_(options.quiet_steps), backlog_(backlog) {}

  // Whether it is time for a fold of write_size(), once so many bytes have been folded in all.
  // `debt` is the part of the backlog that does not count against the target: see GiveWay.
  [[nodiscard]] bool allows(std::uint64_t backlog_target, std::uint64_t folded,
                            std::uint64_t debt = 0);

  // With more than this, besides the debt, it is always time.
  [[nodiscard]] static std::uint64_t longest_backlog(std::uint64_t backlog_target);

  void note_disk(bool slow) { slow_ = slow; }
  [[nodiscard]] bool disk_is_quick() const { return !slow_; }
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
  std::uint64_t debited_ STRAKE_GUARDED_BY(mutex_) = 0;
  std::uint64_t debt_ STRAKE_GUARDED_BY(mutex_) = 0;
  std::uint64_t idle_steps_ STRAKE_GUARDED_BY(mutex_) = 0;
  std::uint64_t weight_before_idle_steps_ STRAKE_GUARDED_BY(mutex_) = 0;
  std::atomic<bool> quiet_ = false;
  std::atomic<bool> slow_ = false;
};

}  // namespace strake::storage
