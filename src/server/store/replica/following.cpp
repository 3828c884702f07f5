// The calls of LogPipeline by which a standby takes a primary's groups.
#include "base/check.hpp"
#include "store/commit/log_pipeline.hpp"
#include "store/log/reader.hpp"
#include "store/space/revision_room.hpp"

namespace strake::storage {
namespace {

Space::Demand demand_of(const Group& group, const PageIndex& index) {
  Space::Demand demand{.log = group.bytes.size()};
  std::optional<ExtentIndex> extent;
  for (const LogRecord& record : group.records) {
    if (std::holds_alternative<SharedAccountRecord>(record))
      demand.accounts += encoded_size(record);
    const Redo* redo = redo_in(record);
    if (redo == nullptr) continue;
    const auto order = revision_order_in(*redo);
    demand.empties |= order && std::holds_alternative<RevisionDrop>(*order);
    for (const PageRedo& page : redo->pages()) {
      demand.pages += page.growth;
      demand.empties |= page.empties;
      if (!index.has_rows(extent_of(page.page)) && extent != extent_of(page.page)) {
        extent = extent_of(page.page);
        ++demand.new_extents;
      }
    }
  }
  return demand;
}

RevisionRoom kept_by(const Group& group, PageIndex& index) {
  RevisionRoom kept(index);
  for (const LogRecord& record : group.records) {
    if (const Redo* redo = redo_in(record)) kept.add(*redo);
  }
  return kept;
}

}  // namespace

LogOutline LogPipeline::outline() const {
  Ledger& ledger = parts_.contents.ledger;
  LogOutline found{ledger.epochs(), ledger.accounts().at(std::numeric_limits<CommitNumber>::max())};
  const MutexLock lock(mutex_);
  for (const Pending& pending : pending_) {
    for (const LogRecord& record : pending.group.records) {
      if (const auto* begun = std::get_if<EpochRecord>(&record))
        found.epochs.push_back(begun->epoch);
      if (const auto* change = std::get_if<SharedAccountRecord>(&record)) {
        apply_record(found.accounts ? *found.accounts : found.accounts.emplace(), **change);
      }
    }
  }
  found.commit = last().commit;
  return found;
}

Acceptance LogPipeline::accept(Bytes bytes, bool sole, bool may_cut) {
  using Result = Acceptance::Result;
  if (bytes.size() % block_size != 0) throw Malformed("a group is not of whole blocks");
  if (!refused_ || !std::ranges::equal(refused_->bytes.bytes(), bytes)) {
    auto [memory, keeper] = parts_.tail_memory.take(bytes.size());
    copy_bytes(bytes, memory.data());
    refused_ = parse_group(std::move(keeper), parts_.identity);
  }
  const Space::Demand demand = demand_of(*refused_, parts_.contents.index);
  const RevisionRoom kept = kept_by(*refused_, parts_.contents.index);

  const MutexLock admitting(parts_.space.admitting);
  const MutexLock lock(mutex_);
  check(!leads_, "a primary takes no other's log");
  if (const auto verdict = judge_place(*refused_)) return *verdict;
  if (!may_cut && refused_->begin != last().end) return {Result::diverged};
  if (const Admission admission = reserve_for(*refused_, kept.added_to(demand), sole);
      admission != Admission::granted) {
    return {admission == Admission::disk_full ? Result::disk_full : Result::later};
  }
  parts_.contents.admitted_growth += demand.pages;
  kept.promise();
  if (refused_->begin != last().end) cut(refused_->begin);
  push(*std::exchange(refused_, {}), Origin::another);
  halted_ = last().term.history == parts_.identity.history ? last().term.halted : "";
  return {Result::accepted, last().end};
}

// Nothing if the group is new, and can be added now.
std::optional<Acceptance> LogPipeline::judge_place(const Group& group) const {
  using Result = Acceptance::Result;
  if (group.end.address < first_.end.address) return Acceptance{};
  if (at(group.end.address).end == group.end) return Acceptance{Result::accepted, group.end};
  if (group.begin.address < durable_if_forced_) return Acceptance{Result::diverged};
  if (at(group.begin.address).end != group.begin) return Acceptance{Result::gap};

  const bool writer_idle = !writing_ && !marking_ && forced_ == last().end;
  const std::uint64_t waiting =
      (last().end.address - forced_.address) + (durable_.address - visible_.address);
  if ((group.begin != last().end && !writer_idle) ||
      waiting >= most_groups_waiting * parts_.options.group_bytes) {
    return Acceptance{Result::later};
  }
  return std::nullopt;
}

Admission LogPipeline::reserve_for(const Group& group, const Space::Demand& demand, bool sole) {
  Space& space = parts_.space;
  // Every commit waits for this group, and so may the folding that would make room for it.
  const bool must_take = sole && group.end.address <= parts_.segments.writable_end();
  Admission admission = Admission::granted;
  if (std::ranges::any_of(group.records, redo_in)) {
    // It keeps to what it told the primary, which admitted each commit for its own effect.
    Room room = space.room();
    if (!room.log_end.empty()) std::ranges::fill(room.log_end, room.log_end.back());
    if (!Space::fits(demand, room, group.begin.address, 0)) admission = space.check(demand);
    if (admission == Admission::granted || must_take) {
      admission = parts_.throttle(encoded_size(group.records), demand.effect());
    }
    // The primary lets a large commit in only once its own cleaner has worked off the last.
    const bool has_parts = std::ranges::any_of(group.records, [](const LogRecord& record) {
      return std::holds_alternative<PartRecord>(record);
    });
    if (admission == Admission::granted && has_parts && !space.stuck &&
        parts_.contents.backlog.large_weight() >= 2 * parts_.maintenance.backlog_limit()) {
      admission = Admission::later;
    }
  } else if (group.end.address > parts_.segments.writable_end()) {
    admission = std::max(space.check(demand), Admission::later);
  }
  if (must_take && admission == Admission::disk_full) admission = Admission::granted;
  if (admission != Admission::granted) return unless_log_is_held(admission);

  for (const LogRecord& record : group.records) {
    if (std::holds_alternative<CommitRecord>(record)) space.admit({});
  }
  space.admit(demand);
  parts_.writer.reserve(demand.log);
  return Admission::granted;
}

Admission LogPipeline::unless_log_is_held(Admission admission) {
  Holds& holds = parts_.maintenance.holds();
  const bool lacks_room = admission == Admission::disk_full ||
                          (admission == Admission::later && parts_.space.short_after(0));
  if (!lacks_room || holds.log_bytes() == 0) return admission;
  holds.give_way();
  return Admission::later;
}

void LogPipeline::cut(LogPoint point) {
  check(point.address >= durable_.address, "durable log is never cut");
  parts_.contents.admitted_growth -= last().growth - at(point.address).growth;
  while (last().end != point) pending_.pop_back();
  forced_ = point;
  marked_ = std::min(marked_, point.address);
  cut_ = true;
}

void LogPipeline::renew_promises() {
  PageIndex& index = parts_.contents.index;
  index.revisions().forget_promises();
  for (const Pending& pending : pending_) kept_by(pending.group, index).promise();
}

std::vector<Space::Demand> LogPipeline::prepare_for(std::vector<Space::Demand> wanted) {
  const MutexLock admitting(parts_.space.admitting);
  std::erase_if(wanted, [&](const Space::Demand& demand) {
    const bool refused = unless_log_is_held(parts_.space.check(demand)) == Admission::disk_full ||
                         (parts_.space.stuck && demand.pages > 0);
    return !refused;
  });
  return wanted;
}

// A transaction's growth is promised until the backlog has it, or an epoch has cut it short.
void LogPipeline::apply_anothers(Group& group) {
  std::uint64_t settled = 0;
  bool new_epoch = false;
  for (const LogRecord& record : group.records) {
    if (const auto* part = std::get_if<PartRecord>(&record)) {
      unfinished_growth_[part->id] += growth_in(part->redo);
    } else if (const auto* commit = std::get_if<CommitRecord>(&record)) {
      const auto leading = unfinished_growth_.extract(commit->id);
      settled += growth_in(commit->redo) + (leading ? leading.mapped() : 0);
    } else if (std::holds_alternative<EpochRecord>(record)) {
      for (const auto& [id, growth] : std::exchange(unfinished_growth_, {})) settled += growth;
      new_epoch = true;
    }
  }
  parts_.contents.apply(group, true, /*admitted=*/false);
  parts_.contents.admitted_growth -= settled;
  if (new_epoch) {  // One follows every cut, too.
    const MutexLock lock(mutex_);
    renew_promises();
  }
  const Snapshot newest = parts_.contents.newest();
  followed_.add(group, newest);
  newest.make_current();
}

}  // namespace strake::storage
