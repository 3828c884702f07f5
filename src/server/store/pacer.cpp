#include "store/pacer.hpp"

namespace strake::storage {
namespace {

// Live bytes fall when a snapshot ends, and are back within about this time.
constexpr std::chrono::duration<double> peak_memory{80};

}  // namespace

Pacer::Pacer(const StoreOptions& options, Contents& contents, TailMemory& tail_memory)
    : options_(options),
      contents_(contents),
      tail_memory_(tail_memory),
      measured_{.busy_at = contents.file.disk().steady_now()},
      planned_at_(measured_.busy_at),
      foreign_memory_(options.memory_bytes / 8),
      log_when_busy_(contents.backlog.total_weight()),
      account_(options, log_when_busy_) {
  replan();
}

Plan Pacer::replan() {
  const Latched held(latch_);
  const Time now = contents_.file.disk().steady_now();
  measure(now);
  const Plan next = plan(options_, measured_, now);
  measured_.behind_since =
      next.behind ? std::optional(measured_.behind_since.value_or(now)) : std::nullopt;

  contents_.index.allow(next.cache_bytes);
  contents_.builder.scan_pace().note_commits(next.forces_first);
  tail_limit_ = next.tail_limit;
  write_earned_ =
      account_.settle(next, contents_.backlog.total_weight(), contents_.file.bytes_written());
  const double passed = (now - std::exchange(planned_at_, now)) / peak_memory;
  contents_.file.slabs().forget_peak(next.quiet ? 1 : std::min(passed, 1.0));
  return next;
}

void Pacer::measure(Time now) {
  const Backlog& backlog = contents_.backlog;
  const Footprint pages = contents_.index.footprint();
  const std::uint64_t table = contents_.index.table_bytes();
  measured_.live = contents_.live_bytes();
  measured_.tail = backlog.weight();
  // At worst, each change keeps the cells of an extent in memory.
  const std::uint64_t changes = backlog.memory() / Backlog::change_overhead;
  const std::uint64_t cells = std::min(contents_.index.cell_bytes(), changes * sizeof(Cells));
  measured_.dirty = pages.dirty + backlog.memory() + cells;
  measured_.log_memory = backlog.memory() + tail_memory_.trim(options_.memory_bytes / 32);
  measured_.room_for_log = free_for_log_ + measured_.tail + contents_.kept_log.bytes();
  measured_.disk = disk_;
  if (const auto heap = options_.measure_heap ? options_.measure_heap() : std::nullopt) {
    const std::uint64_t own = table + pages.memory + measured_.log_memory;
    foreign_memory_ = ((3 * foreign_memory_) + excess(heap->allocated, own)) / 4;
    measured_.holes = heap->holes;
  }
  measured_.other_memory = table + foreign_memory_;
  if (backlog.total_weight() - log_when_busy_ >= options_.batch_bytes) {
    log_when_busy_ = backlog.total_weight();
    measured_.busy_at = now;
  }
}

void Pacer::note_drained() {
  const Latched held(latch_);
  measured_.busy_at = planned_at_;
  log_when_busy_ = account_.logged();
}

}  // namespace strake::storage
