#include "store/plan.hpp"

#include <algorithm>
#include <cmath>

#include "store/frame.hpp"

namespace strake::storage {
namespace {

// Shares of a limit.
constexpr double aim = 5.0 / 8;
constexpr double brink = 7.0 / 8;
// In this time, commits may take two thirds of the room that is left past the brink.
constexpr std::chrono::duration<double> slowing_time{5};
// What is written for each byte of log at the aim. It follows the fourth power of the tail, so
// that the tail stays near the aim for any need, and the first wave of folding is spread out.
constexpr double writes_at_aim = 0.6;

double share(std::uint64_t part, std::uint64_t whole) {
  return static_cast<double>(part) / std::max<std::uint64_t>(whole, 1);
}

std::uint64_t scaled(std::uint64_t bytes, double factor) {
  return static_cast<std::uint64_t>(bytes * factor);
}

// The slack is for free memory in the heap, stacks, code, and bursts between two measurements.
std::uint64_t memory_for_store(std::uint64_t total, std::uint64_t other) {
  constexpr std::uint64_t fixed_slack = 128 << 20;
  const std::uint64_t slack = std::max((total / 64) + std::min(total / 8, fixed_slack), total / 15);
  return std::max(excess(total, slack + other), total / 10);
}

}  // namespace

Plan plan(const StoreOptions& options, const Measurements& measured, Time now) {
  const std::uint64_t memory = memory_for_store(options.memory_bytes, measured.other_memory);
  const std::uint64_t most_dirty = memory - (memory / 16);
  // A start holds the tail in memory. And a tail much longer than the pages saves no more writes.
  const std::uint64_t most_tail = std::min(options.max_tail_bytes, options.memory_bytes);
  // Snapshots may keep a second tail, and room is reserved for folding a third. On a small disk
  // more writes are better than views that expire.
  const std::uint64_t worthwhile = std::min(2 * measured.live, measured.room_for_log / 4);
  const std::uint64_t tail_aim =
      std::min(std::max(worthwhile, options.min_tail_bytes), scaled(most_tail, aim));

  const double dirty_share = share(measured.dirty, most_dirty);
  const double pressure = std::max(share(measured.tail, tail_aim), dirty_share / aim);
  const bool behind = std::max(share(measured.tail, most_tail), dirty_share) >= brink;
  const Duration behind_for = now - measured.behind_since.value_or(now);
  const double ceiling = 1 - ((1 - brink) * std::exp(-(behind_for / slowing_time)));
  // A new byte of log takes about a byte of memory. With no tail, waiting would free none.
  const std::uint64_t by_memory =
      excess(measured.tail + scaled(most_dirty, ceiling), measured.dirty);
  const bool quiet = now - measured.busy_at >= options.quiet_time;
  // The log needs a saturated disk more. A longer tail saves writes, too.
  const double yield = measured.disk == DiskState::saturated ? 0.5 : 1;
  // A force waits for the write ahead of it. Small writes get less done, though.
  const std::uint64_t writes_per_batch =
      measured.disk != DiskState::quick ? 1 : (quiet || pressure > 1.125 ? 8 : 32);

  return {
      .cache_bytes = std::max(excess(memory, measured.log_memory + measured.holes), memory / 16),
      .pages_fit = measured.live + (measured.live / 8) <= memory,
      .tail_aim = tail_aim,
      .tail_limit = std::clamp<std::uint64_t>(by_memory, 1, scaled(most_tail, ceiling)),
      .page_bytes_per_log_byte = yield * writes_at_aim * std::pow(pressure, 4),
      .write_bytes = options.batch_bytes / writes_per_batch,
      .behind = behind,
      .quiet = quiet,
      .hurry = quiet || pressure >= brink / aim,
      .forces_first = !quiet && measured.disk == DiskState::quick};
}

}  // namespace strake::storage
