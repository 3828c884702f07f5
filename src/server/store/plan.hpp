#pragma once
#include <limits>
#include <optional>

#include "base/time.hpp"
#include "store/disk_state.hpp"
#include "store/options.hpp"

namespace strake::storage {

// All that the plan depends on. Amounts are in bytes.
struct Measurements {
  std::uint64_t live = 0;          // The pages' base images.
  std::uint64_t tail = 0;          // The log that is not yet folded.
  std::uint64_t dirty = 0;         // Memory that only folding is sure to free.
  std::uint64_t log_memory = 0;    // The log that is not yet absorbed, and spare room for more.
  std::uint64_t other_memory = 0;  // The page table, and the rest of the process.
  std::uint64_t holes = 0;         // In the heap.
  // On the log's disk: what is free, or taken by the tail and by log that is kept.
  std::uint64_t room_for_log = std::numeric_limits<std::uint64_t>::max();
  DiskState disk = DiskState::quick;
  Time busy_at;                      // When commits last amounted to much.
  std::optional<Time> behind_since;  // Since when every plan has been `behind`.
};

struct Plan {
  std::uint64_t cache_bytes = 0;       // For the page index.
  bool pages_fit = false;              // Whether that can hold them all, once the log is absorbed.
  std::uint64_t tail_aim = 0;          // About where the tail settles under load.
  std::uint64_t tail_limit = 0;        // Commits wait at this.
  double page_bytes_per_log_byte = 0;  // What each new byte of log lets the cleaner write.
  std::uint64_t write_bytes = 0;       // At a time.
  bool behind = false;                 // The cleaner runs flat out, and commits are held back.
  bool quiet = false;                  // It clears the tail, which frees space and speeds a start.
  bool hurry = false;                  // It runs flat out.
  bool forces_first = false;           // Scans keep their queue of reads short.
};

// Shares out memory and the disk. A pure function.
//
// The longer a page waits, the more changes share one write of it. What bounds the wait is the
// tail, which a start must read, and dirty memory. Each has a limit, and is aimed at 5/8 of that:
//
//   0 ............ 5/8 ......... 7/8 ......... 1
//     writes rise smoothly, and evenly paced | flat out, and commits slow down
//
// So a stall has a quarter of the limit in hand before any commit notices. Past 7/8, commits get
// what the cleaner frees, and the rest of the room at a falling rate.
[[nodiscard]] Plan plan(const StoreOptions& options, const Measurements& measured, Time now);

}  // namespace strake::storage
