#pragma once
#include <algorithm>
#include <atomic>

#include "base/time.hpp"

namespace strake::storage {

// Keeps scans from filling a disk's queue, in which the cleaner's reads and the log's writes would
// wait. A disk that answers promptly is held back only while commits use it. No I/O or clock.
// Thread-safe.
class ScanPace {
 public:
  static constexpr std::size_t most_pages = 32;
  static constexpr std::size_t most_beside_commits = 4;
  static constexpr Duration longest_wait = std::chrono::milliseconds(20);

  // How many pages one scan may read side by side.
  [[nodiscard]] std::size_t pages() const { return std::min<std::size_t>(pages_, allowed_); }

  // Whether commits are coming steadily, to a disk whose forces are quick enough to feel a few
  // reads.
  void note_commits(bool pressing) { allowed_ = pressing ? most_beside_commits : most_pages; }

  // Of a scan's reads, and also of any others.
  void note_wait(Duration wait, bool scan) {
    const std::size_t pages = pages_;
    if (wait > longest_wait) {
      pages_ = scan ? std::max<std::size_t>(pages / 2, 1) : 1;
    } else if (scan && pages < most_pages) {
      pages_ = pages + 1;
    }
  }

 private:
  std::atomic<std::size_t> pages_ = most_pages;
  std::atomic<std::size_t> allowed_ = most_pages;
};

}  // namespace strake::storage
