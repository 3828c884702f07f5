#include "base/probe.hpp"
#include "store/space/revision_room.hpp"
#include "store/store_state.hpp"

namespace strake {

using namespace storage;

namespace {

// More than this waiting for the log's disk would only add to everyone's wait.
constexpr std::uint64_t most_groups_queued = 16;
// Where reads take less, it is not the disk's queue that holds the cleaner back.
constexpr Duration queueing_read = std::chrono::milliseconds(20);

Space::Demand demand_of(std::span<const Redo> parts, std::size_t note_bytes,
                        const PageIndex& index) {
  Space::Demand demand;
  std::optional<ExtentIndex> extent;
  for (const Redo& part : parts) {
    const std::size_t noted = &part == &parts.back() ? note_bytes : 0;
    if (part.size() > 0) demand.log += LogWriter::room_for_commit(part.size_for_log(), noted);
    for (const PageRedo& redo : part.pages()) {
      demand.pages += redo.growth;
      demand.empties |= redo.empties;
      if (std::exchange(extent, extent_of(redo.page)) != extent_of(redo.page)) {
        demand.new_extents += index.has_rows(*extent) ? 0 : 1;
      }
    }
  }
  return demand;
}

}  // namespace

Admission Store::State::throttle(bool large, std::uint64_t bytes, Effect effect) {
  const std::uint64_t limit = maintenance.backlog_limit();
  const std::uint64_t coming = log.reserved() + contents.unfinished_bytes();
  const std::uint64_t backlog = contents.backlog.weight();
  const std::uint64_t with_small = backlog + contents.small_leading_bytes;
  const std::uint64_t only_small = excess(with_small, contents.backlog.large_weight());
  const bool fits = large ? backlog + coming < limit : with_small < limit || only_small < limit / 8;
  if (fits) erasing_from.reset();
  if (fits && !large && !space.stuck &&
      !write_throttle.allows(only_small, limit, disk.steady_now())) {
    return Admission::later;
  }
  if ((fits || (space.stuck && may_erase_beyond(backlog + coming, effect))) &&
      log.queued_bytes() < most_groups_queued * options.group_bytes) {
    if (!large && !space.stuck) write_throttle.charge(bytes);
    return Admission::granted;
  }
  probe<"commit waits for the store">();
  return space.stuck ? Admission::disk_full : Admission::later;
}

bool Store::State::may_erase_beyond(std::uint64_t held, Effect effect) {
  if (effect == Effect::grows) return false;
  erasing_from = std::min(erasing_from.value_or(held), held);
  return held < *erasing_from + options.erase_log_bytes * (effect == Effect::drops ? 2 : 1);
}

Admission Store::admit(std::span<const Redo> parts, Purpose purpose,
                       std::span<const Redo* const> overtaken) {
  State& state = *state_;
  if (parts.empty()) return state.pipeline->admit_small(state.space.check_small_record());
  Space::Demand demand = demand_of(parts, purpose.note_bytes, state.contents.index);
  demand.provisional = purpose.provisional;
  demand.empties |= purpose.drops_file;
  Admission admission = Admission::granted;
  for (const Redo& part : parts) {
    for (const PageRedo& redo : part.pages()) {
      admission = std::max(admission, state.contents.page_limit.check(redo));
    }
  }
  if (const auto order = revision_order_in(parts.back())) {
    demand.empties = std::holds_alternative<RevisionDrop>(*order);  // Like the drop of a file.
    if (!demand.empties && state.space.full()) return Admission::disk_full;
  }
  RevisionRoom kept(state.contents.index);
  for (const Redo& part : parts) kept.add(part);
  for (const Redo* part : overtaken) kept.add(*part);
  const std::uint64_t growth = demand.pages;
  if (purpose.moves) demand.pages = 0;
  demand = kept.added_to(demand);
  std::uint64_t leading = 0;
  for (const Redo& part : parts.first(parts.size() - 1)) leading += part.size_for_log();
  const MutexLock lock(state.space.admitting);
  if (admission == Admission::granted) admission = state.space.check(demand);
  if (admission == Admission::granted) {
    admission =
        state.throttle(is_large(leading), leading + parts.back().size_for_log(), demand.effect());
  }
  admission = state.pipeline->admit(demand, growth, admission);
  if (admission != Admission::granted) return admission;

  state.space.admit(demand);
  state.log.reserve(demand.log);
  for (const Redo& part : parts) state.contents.page_limit.admit(part);
  state.contents.admitted_growth += growth;
  kept.promise();
  if (!is_large(leading)) state.contents.small_leading_bytes += leading;
  return Admission::granted;
}

bool Store::is_large(std::uint64_t leading_bytes) const {
  return state_->contents.is_large(leading_bytes);
}

bool Store::is_damaged(PageId page) const {
  return state_->contents.index.damage().is_confirmed(page);
}

Admission Store::check_readable(const Redo& part, PageChecks& page_checks) {
  Admission admission = Admission::granted;
  for (const PageRedo& redo : part.pages()) {
    if (!redo.needs_image) continue;
    admission = std::max(admission, state_->contents.builder.check_readable(redo, page_checks));
  }
  return admission;
}

std::vector<PageId> Store::unmeasured(const Redo& part) {
  std::vector<PageId> pages;
  for (const PageRedo& redo : part.pages()) {
    if (state_->contents.page_limit.check(redo) != Admission::granted) pages.push_back(redo.page);
  }
  return pages;
}

Admission Store::admit_accounts(const AccountRecord& record) {
  State& state = *state_;
  const bool revokes = takes_rights_away(record);
  const Space::Demand demand{.log = LogWriter::room_for(record),
                             .accounts = revokes ? 0 : encoded_size(record)};
  const bool urgent = revokes || state.contents.ledger.accounts().encoded_bytes() == 0;
  const MutexLock lock(state.space.admitting);
  // It leaves room for one restart.
  const bool fits =
      state.log.promised() + demand.log + LogWriter::room_for(0) <= state.segments.writable_end();
  Admission admission = urgent && fits ? Admission::granted : state.space.check(demand);
  if (!urgent) admission = state.pipeline->admit(demand, 0, admission);
  if (admission != Admission::granted) return admission;
  state.space.admit(demand);
  state.log.reserve(demand.log);
  return Admission::granted;
}

bool Store::cleaner_behind() const {
  const State& state = *state_;
  return !state.space.stuck && state.maintenance.is_behind() &&
         state.contents.file.read_delay() >= queueing_read;
}

bool Store::full_of_large_commits() const {
  const State& state = *state_;
  return !state.space.stuck && !state.disk.overwrites_lack_room() &&
         state.contents.backlog.large_weight() >= state.maintenance.backlog_limit();
}

}  // namespace strake
