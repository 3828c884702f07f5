#pragma once
#include <algorithm>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/heap_use.hpp"

namespace strake {

// The room that is made for a refused commit is kept this long at least. Ask again sooner.
inline constexpr std::chrono::milliseconds refusal_period{2000};

struct TrailOptions {
  static constexpr int least_volumes = 16;

  // The oldest entries go once the trail has passed either limit. If either is zero, there is none.
  // Only `strake serve` sets them, since no other command knows how much the operator wants kept.
  std::uint64_t bytes = UINT64_MAX;
  std::chrono::seconds age = std::chrono::seconds::max();

  std::uint64_t volume_bytes = 256 << 20;
  std::uint32_t stretches_per_index = 64;
  std::uint64_t write_bytes = 256 << 10;       // Entries are saved once they take this much.
  std::uint64_t most_unsaved_bytes = 8 << 20;  // With no room for more, erasing stops too.

  [[nodiscard]] bool keep_none() const { return bytes == 0 || age.count() == 0; }
  [[nodiscard]] std::chrono::seconds age_per_volume() const { return age / least_volumes; }
  [[nodiscard]] std::uint64_t bytes_per_volume() const {
    return std::min(volume_bytes, std::max<std::uint64_t>(bytes / least_volumes, 1));
  }
};

// Only the first few are for the server to set. The rest let tests make rare paths common.
struct StoreOptions {
  // Bounds the process: the store makes do with what the rest of the heap leaves.
  std::size_t memory_bytes = std::size_t{8} << 30;
  // Measures the whole heap as it is just now. It is asked often, and may decline.
  std::optional<HeapUse> (*measure_heap)() = nullptr;
  // The most cleaned log that is kept for Store::tail(). Zero if nobody reads that.
  std::uint64_t kept_log_bytes = 0;
  // The most cleaned log that a cluster's member keeps for another that lacks it.
  std::uint64_t held_log_bytes = std::uint64_t{16} << 30;
  // Past this much kept for snapshots, in memory and on disk, the oldest snapshot expires.
  std::uint64_t old_version_bytes = std::uint64_t{64} << 30;
  // Past this much kept for revisions, no more can be made.
  std::uint64_t revision_bytes = std::uint64_t{64} << 30;
  TrailOptions trail{};
  // For a restore or a load, which takes any page that can be stored. Release 0.2.0 let a mended
  // page pass limits::spilled_page, and a load may keep more of a page's objects on it.
  bool importing = false;
  // So that rot is found, every page is read this often, and the checkpoint is written anew.
  std::chrono::nanoseconds scrub_period = std::chrono::days(7);

  // Both are fixed when the database is created, and are multiples of four blocks.
  std::uint64_t segment_bytes = 8 << 20;  // One file of the log.
  std::uint64_t slab_bytes = 4 << 20;     // The unit in which the page file is reused.

  // Commits wait once the uncleaned log passes a limit, which follows the size of the database
  // and of memory within these bounds.
  std::uint64_t min_tail_bytes = 32 << 20;
  std::uint64_t max_tail_bytes = std::uint64_t{3} << 30;
  // How much they are slowed before that: see WriteThrottle. Zero is for tests whose clock stands
  // still.
  std::chrono::nanoseconds braking_time = std::chrono::seconds(4);
  // The most log that is kept ready for erasing on a full disk: enough for the largest drop_file.
  std::uint64_t erase_log_bytes = 72 << 20;
  // What checkpoints may grow by, at least, once their disk is full.
  std::uint64_t state_room_bytes = 2 << 20;
  // The most log that is cleaned between two checkpoints.
  std::uint64_t checkpoint_bytes = 128 << 20;
  // A whole checkpoint is drafted this many extents at a time, with rests between: 50 MB/s at most.
  std::size_t extents_per_draft = 256;
  std::chrono::nanoseconds rest_between_drafts = std::chrono::milliseconds(20);
  // Memory is shared out anew after this long, since that visits every shard of the page index.
  std::chrono::nanoseconds rest_between_sharings = std::chrono::milliseconds(20);
  // The most for one write of the log, unless a single record is larger.
  std::uint64_t group_bytes = 4 << 20;
  // One write of the cleaner to a slow disk. Otherwise it writes less, which stays in the
  // processor's cache and does not hold up the log.
  std::uint64_t batch_bytes = 2 << 20;
  // The backlog is cleared after this many calls of maintain() found nothing to do, if they saw
  // less than a batch of new log.
  std::uint64_t quiet_steps = 800;
  // Surplus disk space goes back a little at a time, once in this many calls.
  std::uint64_t steps_per_giving_back = 100;
  // Commit numbers leave memory for a file once there are this many.
  std::uint64_t receipts_per_file = 1 << 19;
  // See SecondCopy. Without one, tests reach what happens when both are lost.
  bool copies_check_outs = true;

  // A view can run again, whereas a full disk stops every writer.
  [[nodiscard]] std::uint64_t old_version_bytes_when_short() const {
    return old_version_bytes / 16;
  }

  // Sizes at which a few dozen commits reach every mechanism.
  [[nodiscard]] static constexpr StoreOptions tiny() {
    return {.memory_bytes = 256 << 10,
            .old_version_bytes = 256 << 10,
            .trail = {.volume_bytes = 192 << 10, .stretches_per_index = 1, .write_bytes = 8 << 10},
            .segment_bytes = 64 << 10,
            .slab_bytes = 32 << 10,
            .min_tail_bytes = 32 << 10,
            .max_tail_bytes = 96 << 10,
            .braking_time = {},
            .erase_log_bytes = 16 << 10,
            .state_room_bytes = 24 << 10,
            .checkpoint_bytes = 16 << 10,
            .extents_per_draft = 1,
            .rest_between_drafts = {},
            .rest_between_sharings = {},
            .group_bytes = 16 << 10,
            .batch_bytes = 16 << 10,
            .quiet_steps = 10,
            .steps_per_giving_back = 1,
            .receipts_per_file = 16,
            .copies_check_outs = false};
  }
};

}  // namespace strake
