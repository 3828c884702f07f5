#pragma once
#include <algorithm>
#include <atomic>

#include "base/heap_use.hpp"
#include "store/disk/frame.hpp"

namespace strake::storage {

// Shares the process's memory between redo and cached images. No I/O. Thread-safe.
//
// Current pages come first if they nearly fit, since the cleaner must read each one that is
// evicted, at random. Redo makes do with the rest, at the price of more large writes.
class MemoryBudget {
 public:
  explicit MemoryBudget(std::uint64_t total) : total_(total), foreign_(total / 8) {}

  // `counted` is the store's own idea of its part of the heap.
  void note_heap(HeapUse heap, std::uint64_t counted) {
    // Noise is smoothed away, but room for a large commit must be made as fast as it arrives.
    const std::uint64_t foreign = excess(heap.allocated, counted);
    foreign_ = foreign > foreign_ + total_ / 32 ? foreign : (3 * foreign_ + foreign) / 4;
    holes_ = heap.holes;
  }
  struct Pages {
    std::uint64_t bytes = 0;   // Of every page's newest version, as far as that is known.
    std::uint64_t lists = 0;   // What live pages take beside their images.
    std::uint64_t cached = 0;  // What those versions and lists take of the cache now.
  };
  void note_database(std::uint64_t table_bytes, Pages pages, std::uint64_t old_bytes) {
    table_ = table_bytes;
    // With the allocator's rounding and the index, which may come to more than this guess.
    pages_ = std::max(pages.bytes + pages.bytes / 6 + pages.lists, pages.cached);
    old_ = old_bytes;
  }

  // Only the cache yields to holes. Folding makes them, so a backlog that yielded too would chase
  // its own limit down.
  [[nodiscard]] std::uint64_t for_cache(std::uint64_t redo) const {
    return std::max(excess(shared(), redo + holes_), total_ / 16);
  }
  // The less hope there is of caching every page, the less reason to keep the backlog short.
  [[nodiscard]] std::uint64_t for_backlog() const {
    const std::uint64_t shared = this->shared();
    const std::uint64_t wanted = std::max(excess(beside_pages(), old_), excess(pages_, shared));
    return std::max(std::clamp(wanted, shared / 8, most_for_backlog()), total_ / 10);
  }
  // What it may have beyond that, at no cost to current pages that fit.
  [[nodiscard]] std::uint64_t margin() const { return total_ / 32; }
  // What it may take from the cache while the cleaner cannot keep up.
  [[nodiscard]] std::uint64_t for_backlog_at_most() const {
    return std::max(most_for_backlog(), total_ / 10);
  }
  // Only what the backlog has no use for, since the log can serve the rest.
  [[nodiscard]] std::uint64_t for_old_redo() const {
    return std::clamp(excess(beside_pages(), most_for_backlog()), total_ / 128, total_ / 4);
  }

 private:
  // The slack is for free memory in the heap, stacks, code, and bursts between two measurements.
  [[nodiscard]] std::uint64_t shared() const {
    constexpr std::uint64_t fixed_slack = 128 << 20;
    const std::uint64_t slack =
        std::max(total_ / 64 + std::min(total_ / 8, fixed_slack), total_ / 15);
    return excess(total_, slack + foreign_ + table_);
  }

  [[nodiscard]] std::uint64_t most_for_backlog() const { return shared() / 20 * 9; }

  // With a margin. The holes that evicted pages leave are no use to the backlog, so a heap that is
  // planned to the brim grows, and must then give memory back, which is slow.
  [[nodiscard]] std::uint64_t beside_pages() const { return excess(shared(), pages_ + margin()); }

  const std::uint64_t total_;
  std::atomic<std::uint64_t> foreign_;  // What the rest of the server has allocated.
  std::atomic<std::uint64_t> holes_ = 0;
  std::atomic<std::uint64_t> table_ = 0;
  std::atomic<std::uint64_t> pages_ = 0;
  std::atomic<std::uint64_t> old_ = 0;  // Memory that old versions take.
};

}  // namespace strake::storage
