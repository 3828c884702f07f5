#pragma once
#include <algorithm>

#include "base/mutex.hpp"
#include "base/time.hpp"
#include "store/disk/disk.hpp"

namespace strake::storage {

// The recent latency of reads: a moving average over about the last thousand, so that one stall of
// a fast disk is soon forgotten. No I/O or clock. Thread-safe.
class ReadDelay {
 public:
  // For one call of File::read().
  void note(Duration took, std::size_t reads) {
    if (reads == 0) return;
    const auto rounds = static_cast<Duration::rep>((reads - 1) / File::reads_at_once + 1);
    const auto weight = static_cast<Duration::rep>(std::min<std::size_t>(reads, remembered));
    const MutexLock lock(mutex_);
    mean_ += (took / rounds - mean_) * weight / remembered;
  }
  [[nodiscard]] Duration mean() const {
    const MutexLock lock(mutex_);
    return mean_;
  }

 private:
  static constexpr Duration::rep remembered = 1024;

  mutable Mutex mutex_;
  Duration mean_ STRAKE_GUARDED_BY(mutex_){};
};

}  // namespace strake::storage
