#pragma once
#include <atomic>

#include "base/mutex.hpp"
#include "base/time.hpp"
#include "store/state/backlog.hpp"

namespace strake::storage {

// The one rule by which commits go first at the disk (journal/330). No I/O or clock. Thread-safe.
//
// While the log stalls, all work that can wait does: folding, compaction, filling segments with
// zeros, giving space back, other upkeep, and scans. The log that arrives meanwhile is a debt, by
// which the backlog may pass its usual length. Once that has used up the slack, work goes on at its
// usual pace, and the longer backlog saves page writes. The debt is repaid while the log is calm.
class GiveWay {
 public:
  explicit GiveWay(const Backlog& backlog) : backlog_(backlog) {}

  void note_log(bool stalling) { stalling_ = stalling; }
  // `slack` is the most that the debt may be. Nothing gives way while that work is urgent, or
  // while the log stands still, as it may for an archive.
  void update(std::uint64_t slack, bool urgent, Time now);

  [[nodiscard]] bool now() const { return stalling_ && may_wait_; }
  [[nodiscard]] std::uint64_t debt() const { return debt_; }

 private:
  const Backlog& backlog_;
  Mutex mutex_;
  std::uint64_t weight_noted_ STRAKE_GUARDED_BY(mutex_) = 0;
  Time grown_ STRAKE_GUARDED_BY(mutex_);  // When that last rose.
  std::atomic<std::uint64_t> debt_ = 0;
  std::atomic<bool> may_wait_ = false;
  std::atomic<bool> stalling_ = false;
};

}  // namespace strake::storage
