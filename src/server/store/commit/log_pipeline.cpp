#include "store/commit/log_pipeline.hpp"

#include "base/check.hpp"

namespace strake::storage {

const Redo* redo_in(const LogRecord& record) {
  if (const auto* part = std::get_if<PartRecord>(&record)) return &part->redo;
  const auto* commit = std::get_if<CommitRecord>(&record);
  return commit != nullptr ? &commit->redo : nullptr;
}

std::uint64_t growth_in(const Redo& redo) {
  std::uint64_t growth = 0;
  for (const PageRedo& page : redo.pages()) growth += page.growth;
  return growth;
}

void LogPipeline::Summary::add(const Group& group) {
  end = group.end;
  commit = last_commit_in(group, commit);
  for (const LogRecord& record : group.records) {
    if (const Redo* redo = redo_in(record)) growth += growth_in(*redo);
    if (const auto* epoch = std::get_if<EpochRecord>(&record)) epochs = epoch->index + 1;
    if (const auto* found = std::get_if<TermRecord>(&record)) term = *found;
  }
}

LogPipeline::LogPipeline(const StoreParts& parts, Replayed replayed, bool member)
    : parts_(parts),
      member_(member),
      first_{replayed.durable, parts.contents.last_commit(), parts.contents.ledger.epochs().size(),
             parts.contents.ledger.term().record},
      forced_(replayed.end),
      marked_(parts.end_mark.address()),
      durable_(replayed.durable),
      visible_(replayed.durable),
      durable_if_forced_(replayed.durable.address) {
  if (!member) {
    leads_ = mark_every_force_ = true;
    credits_.emplace();
    marked_ = forced_.address;  // Recovery has recorded it in the root.
    durable_if_marked_ = std::numeric_limits<std::uint64_t>::max();
    return;
  }
  for (Group& group : replayed.undecided) push(std::move(group), Origin::another);
  parts.contents.admitted_growth += last().growth;
  renew_promises();
  parts.end_mark.prepare_for_full_disk();
  if (last().term.history == parts.identity.history) halted_ = last().term.halted;
}

const LogPipeline::Summary& LogPipeline::last() const {
  return pending_.empty() ? first_ : pending_.back().after;
}

const LogPipeline::Summary& LogPipeline::at(std::uint64_t address) const {
  const auto later = std::ranges::upper_bound(
      pending_, address, {}, [](const Pending& pending) { return pending.group.end.address; });
  return later == pending_.begin() ? first_ : std::prev(later)->after;
}

void LogPipeline::push(Group group, Origin origin) {
  check(group.begin == last().end, "a group follows the one before it");
  Summary after = last();
  after.add(group);
  pending_.push_back({std::move(group), origin, std::move(after)});
}

LogProgress LogPipeline::progress() const {
  const MutexLock lock(mutex_);
  return {last().end, forced_, marked_, durable_, visible_, last().term.term, last().commit};
}

// Durability

bool LogPipeline::note_durable(LogPoint point) {
  const MutexLock lock(mutex_);
  if (at(point.address).end != point) return false;
  durable_if_forced_ = std::max(durable_if_forced_, point.address);
  return advance_durable();
}

bool LogPipeline::note_replicated(std::uint64_t if_forced, std::uint64_t if_marked) {
  const MutexLock lock(mutex_);
  durable_if_forced_ = if_forced;
  durable_if_marked_ = if_marked;
  return advance_durable();
}

bool LogPipeline::advance_durable() {
  const std::uint64_t address = std::max(std::min(durable_if_forced_, forced_.address),
                                         std::min(durable_if_marked_, marked_));
  // An earlier primary's groups become durable only with this one's opening record.
  if (address <= durable_.address || address < opening_end_) return false;
  durable_ = at(address).end;
  if (member_) {
    parts_.writer.limit_durable(durable_.address);
    parts_.tail.on_force_ended(/*failed=*/false);
  }
  return true;
}

void LogPipeline::mark_every_force(bool every) {
  const MutexLock lock(mutex_);
  mark_every_force_ = every;
}

void LogPipeline::request_mark() {
  const MutexLock lock(mutex_);
  mark_requested_ = marked_ < durable_.address;
}

std::uint64_t LogPipeline::wanted_mark() const {
  if (cut_) return 0;  // The mark must first be lowered.
  if (mark_every_force_ && marked_ < forced_.address) return forced_.address;
  return mark_requested_ ? durable_.address : 0;
}

LogPipeline::Work LogPipeline::work() const {
  const MutexLock lock(mutex_);
  return {.to_force = forced_ != last().end || parts_.writer.queued_bytes() > 0,
          .to_mark = wanted_mark() != 0,
          .to_index = first_.end != durable_,
          .awaits_mark = mark_every_force_ && marked_ < forced_.address};
}

bool LogPipeline::waits_for_force() const {
  const MutexLock lock(mutex_);
  return forced_ != last().end;
}

bool LogPipeline::waits_for_mark() const {
  const MutexLock lock(mutex_);
  return marking_ || wanted_mark() != 0;
}

// Forcing

bool LogPipeline::force() {
  const auto set_writing = [this](bool writing) {
    const MutexLock lock(mutex_);
    writing_ = writing;
  };
  set_writing(true);
  bool any = force_sealed();
  if (auto records = any ? std::vector<LogRecord>() : parts_.writer.take(); !records.empty()) {
    force_own(std::move(records), Origin::appends);
    any = true;
  }
  set_writing(false);
  if (any) listener_.on_forced();
  return any;
}

// Forces all that another thread has appended. Groups that lie together in memory share a write.
bool LogPipeline::force_sealed() {
  MutexLock lock(mutex_);
  const LogPoint from = forced_;
  const bool cut = cut_;
  Bytes run;
  LogPoint end = from;
  for (auto next = std::ranges::lower_bound(
           pending_, from.address, {}, [](const Pending& it) { return it.group.begin.address; });
       next != pending_.end(); ++next) {
    const Bytes bytes = next->group.bytes.bytes();
    if (!run.empty() && run.data() + run.size() != bytes.data()) break;
    run = {run.empty() ? bytes.data() : run.data(), run.size() + bytes.size()};
    end = next->group.end;
  }
  lock.unlock();
  if (run.empty()) return false;

  if (cut) {
    if (parts_.end_mark.address() > from.address && !parts_.end_mark.advance(from.address)) {
      throw StorageFull(parts_.disk.path(state_folder) + " has no room. Free some space");
    }
    parts_.writer.cut(from);
  }
  parts_.writer.force_sealed(run, end);
  note_forced(end);
  return true;
}

void LogPipeline::force_own(std::vector<LogRecord> records, Origin origin) {
  Group sealed = parts_.writer.seal_group(std::move(records), parts_.disk.now());
  MutexLock lock(mutex_);
  push(std::move(sealed), origin);
  const Group& group = pending_.back().group;  // It stays put until it is forced.
  // An empty group holds nothing whose loss a mark would have to show.
  const bool needs_no_mark = group.records.empty() && marked_ == group.begin.address;
  lock.unlock();

  listener_.on_sealed(group.bytes);
  parts_.tail.on_sealed(group);
  try {
    parts_.writer.force(group);
  } catch (...) {
    parts_.tail.on_force_ended(/*failed=*/true);
    throw;
  }
  if (!member_) parts_.tail.on_force_ended(/*failed=*/false);  // Nobody can cut this log.
  note_forced(group.end, needs_no_mark);
}

void LogPipeline::force_unappended(std::vector<LogRecord> records) {
  check(!member_, "a member's log takes only what is appended or accepted");
  force_own(std::move(records), Origin::unappended);
}

void LogPipeline::note_forced(LogPoint end, bool needs_no_mark) {
  const MutexLock lock(mutex_);
  forced_ = end;
  cut_ = false;
  if (needs_no_mark) marked_ = end.address;
  advance_durable();
}

// Marking

void LogPipeline::mark() {
  MutexLock lock(mutex_);
  const std::uint64_t address = wanted_mark();
  if (address == 0) return;
  mark_requested_ = false;
  marking_ = true;
  lock.unlock();
  move_mark(address);
  listener_.on_marked();
}

void LogPipeline::move_mark(std::uint64_t address) {
  const bool moved = address <= parts_.end_mark.address() || parts_.end_mark.advance(address);
  if (!moved && member_) {
    parts_.disk.sleep(std::chrono::milliseconds(1));  // It is tried again at once.
    parts_.end_mark.prepare_for_full_disk();
  }
  // The root needs no room, but can take only log that will never be cut.
  while (!moved && !member_ && !parts_.maintenance.try_record_log_end()) {
    parts_.disk.sleep(std::chrono::microseconds(100));
  }
  const MutexLock lock(mutex_);
  marking_ = false;
  if (moved || !member_) marked_ = std::max(marked_, address);
  advance_durable();
}

void LogPipeline::mark_durable() { move_mark(progress().durable.address); }

// Indexing

DurableEnd LogPipeline::durable_end() const {
  const MutexLock lock(mutex_);
  return {durable_.address, publishing_ ? at(durable_.address).commit : 0};
}

std::optional<Forced> LogPipeline::index(std::uint64_t through) {
  const LogPosition before = indexed_;
  std::vector<Redo> leading_parts;
  MutexLock lock(mutex_);
  while (first_.end.address < std::min(through, durable_.address)) {
    check(!pending_.empty() && pending_.front().group.end.address <= durable_.address,
          "only durable groups are applied");
    auto [group, origin, after] = std::move(pending_.front());
    pending_.pop_front();
    first_ = std::move(after);
    lock.unlock();

    if (origin == Origin::another || origin == Origin::opening) {
      apply_anothers(group);
    } else {
      if (origin == Origin::appends) indexed_ += std::ranges::count(group.records, false, is_note);
      parts_.contents.apply(group, true);
      take_leading_parts(group, leading_parts);
    }
    if (origin == Origin::opening) {
      parts_.adopt_epochs();
      opened_ = true;
      listener_.on_opened();
    }
    lock.lock();
    visible_ = group.end;
  }
  lock.unlock();
  if (indexed_ == before || !publishing_) return std::nullopt;
  return Forced{indexed_, parts_.contents.newest(), std::move(leading_parts)};
}

ReplayPoint LogPipeline::index_all_forced() {
  check(!member_, "a member's log may yet be cut");
  MutexLock lock(mutex_);
  const ReplayPoint end{at(forced_.address).commit, forced_};
  durable_ = forced_;
  lock.unlock();
  std::ignore = index(end.resume.address);
  return end;
}

}  // namespace strake::storage
