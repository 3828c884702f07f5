#pragma once
#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/heap_use.hpp"
#include "base/time.hpp"

namespace strake {

// Only the first few are for the server to set. The rest let tests make rare paths common.
struct StoreOptions {
  // Bounds the process: the store makes do with what the rest of the heap leaves.
  std::size_t memory_bytes = std::size_t{8} << 30;
  // Measures the whole heap as it is just now. It is asked often, and may decline.
  std::optional<HeapUse> (*measure_heap)() = nullptr;
  // The most cleaned log that is kept for Store::read_log(). Zero if nobody calls that.
  std::uint64_t kept_log_bytes = 0;
  // The most cleaned log that is kept for Store::read_groups().
  std::uint64_t held_log_bytes = std::uint64_t{16} << 30;
  // Past this much kept for snapshots, in memory and on disk, snapshots expire.
  std::uint64_t old_version_bytes = std::uint64_t{64} << 30;
  // Once revisions keep this much, the owner should make no more.
  std::uint64_t revision_bytes = std::uint64_t{64} << 30;

  // Both are fixed when the database is created, and are multiples of four blocks.
  std::uint64_t segment_bytes = 8 << 20;  // One file of the log.
  std::uint64_t slab_bytes = 4 << 20;     // The unit in which the page file is reused.

  // The unfolded log is aimed at no less than the first, and commits stop at the second. See
  // plan().
  std::uint64_t min_tail_bytes = 32 << 20;
  std::uint64_t max_tail_bytes = std::uint64_t{7} << 30;
  // The most log that is cleaned between two checkpoints.
  std::uint64_t checkpoint_bytes = 128 << 20;
  // The most for one write of the log, unless a single record is larger.
  std::uint64_t group_bytes = 4 << 20;
  // One write of the cleaner to a slow disk. Otherwise it writes less, which stays in the
  // processor's cache and does not hold up the log.
  std::uint64_t batch_bytes = 2 << 20;
  // Redo waits this long for the absorber, while it takes under a thirty-second of memory. By then
  // most of the views that see the page's former version have ended, so that need not be kept for
  // them and looked at again. A reader that comes sooner builds the page itself.
  Duration absorbing_delay = std::chrono::milliseconds(500);
  // The backlog is cleared once this long has brought less than a batch of new log.
  Duration quiet_time = std::chrono::seconds(2);
  // Surplus disk space goes back a little at a time, this far apart.
  Duration giving_back_interval = std::chrono::milliseconds(250);
  // Commit numbers leave memory for a file once there are this many.
  std::uint64_t receipts_per_file = 1 << 19;

  // A view can run again, whereas a full disk stops every writer.
  [[nodiscard]] std::uint64_t old_version_bytes_when_short() const {
    return old_version_bytes / 16;
  }

  [[nodiscard]] std::uint64_t old_version_memory() const { return memory_bytes / 3; }

  // Sizes at which a few dozen commits reach every mechanism.
  [[nodiscard]] static constexpr StoreOptions tiny() {
    return {.memory_bytes = 256 << 10,
            .old_version_bytes = 256 << 10,
            .segment_bytes = 64 << 10,
            .slab_bytes = 32 << 10,
            .min_tail_bytes = 32 << 10,
            .max_tail_bytes = 96 << 10,
            .checkpoint_bytes = 16 << 10,
            .group_bytes = 16 << 10,
            .batch_bytes = 16 << 10,
            .absorbing_delay = {},
            .quiet_time = std::chrono::milliseconds(20),
            .giving_back_interval = {},
            .receipts_per_file = 16};
  }
};

}  // namespace strake
