#pragma once
#include "store/contents.hpp"
#include "store/log/tail_memory.hpp"
#include "store/plan.hpp"
#include "store/write_account.hpp"

namespace strake::storage {

// Measures the store, applies the plan, and keeps the cleaner's account of what it may write.
// Never waits for the disk. Thread-safe.
class Pacer {
 public:
  Pacer(const StoreOptions& options, Contents& contents, TailMemory& tail_memory);

  Plan replan();
  // Commits wait while the backlog weighs this much.
  [[nodiscard]] std::uint64_t tail_limit() const { return tail_limit_; }
  // Whether the log has earned the cleaner another write.
  [[nodiscard]] bool write_earned() const { return write_earned_; }

  void note_disk(DiskState state) { disk_ = state; }
  void note_free_for_log(std::uint64_t bytes) { free_for_log_ = bytes; }
  [[nodiscard]] bool disk_is_quick() const { return disk_ == DiskState::quick; }
  // The tail is cleared, so the next few commits may wait for company.
  void note_drained();

 private:
  void measure(Time now) STRAKE_REQUIRES(latch_);

  const StoreOptions options_;
  Contents& contents_;
  TailMemory& tail_memory_;
  std::atomic<DiskState> disk_ = DiskState::quick;
  std::atomic<std::uint64_t> free_for_log_ = std::uint64_t{1} << 62;  // Ample, until it is known.
  std::atomic<std::uint64_t> tail_limit_ = 0;
  std::atomic<bool> write_earned_ = false;

  Latch latch_;
  Measurements measured_ STRAKE_GUARDED_BY(latch_);
  Time planned_at_ STRAKE_GUARDED_BY(latch_);
  std::uint64_t foreign_memory_ STRAKE_GUARDED_BY(latch_);  // The rest of the process's.
  std::uint64_t log_when_busy_ STRAKE_GUARDED_BY(latch_);   // The log's running total.
  WriteAccount account_ STRAKE_GUARDED_BY(latch_);
};

}  // namespace strake::storage
