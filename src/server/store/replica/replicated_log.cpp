#include "store/replica/replicated_log.hpp"

#include "base/check.hpp"
#include "store/log/reader.hpp"
#include "store/space/revision_room.hpp"

namespace strake::storage {
namespace {

constexpr std::size_t most_wanted_demands = 32;
constexpr std::uint64_t most_groups_waiting = 16;  // Of the largest size.

// Null unless it is a part or a commit.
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

bool is_within(const Space::Demand& lesser, const Space::Demand& greater) {
  return lesser.effect() == greater.effect() && lesser.log <= greater.log &&
         lesser.pages <= greater.pages && lesser.new_extents <= greater.new_extents &&
         lesser.accounts <= greater.accounts;
}

}  // namespace

void ReplicatedLog::Summary::add(const Group& group, std::uint64_t its_growth) {
  end = group.end;
  commit = last_commit_in(group, commit);
  growth += its_growth;
  for (const LogRecord& record : group.records) {
    if (const auto* epoch = std::get_if<EpochRecord>(&record)) epochs = epoch->index + 1;
    if (const auto* found = std::get_if<TermRecord>(&record)) term = *found;
  }
}

ReplicatedLog::ReplicatedLog(const ReplicaParts& parts, Replayed replayed)
    : parts_(parts),
      first_{replayed.durable, parts.contents.last_commit(), parts.contents.ledger.epochs().size(),
             parts.contents.ledger.term().record},
      forced_(replayed.end),
      marked_(parts.end_mark.address()),
      durable_(replayed.durable),
      visible_(replayed.durable),
      durable_if_forced_(replayed.durable.address) {
  for (Group& group : replayed.undecided) {
    const std::uint64_t growth = demand_of(group, parts.contents.index).pages;
    parts.contents.admitted_growth += growth;
    push(std::move(group), Origin::another, growth);
  }
  renew_promises();
  parts.end_mark.prepare_for_full_disk();
  if (last().term.history == parts.identity.history) halted_ = last().term.halted;
}

const ReplicatedLog::Summary& ReplicatedLog::last() const {
  return pending_.empty() ? first_ : pending_.back().after;
}

const ReplicatedLog::Summary& ReplicatedLog::at(std::uint64_t address) const {
  const auto later = std::ranges::upper_bound(
      pending_, address, {}, [](const Pending& pending) { return pending.group.end.address; });
  return later == pending_.begin() ? first_ : std::prev(later)->after;
}

void ReplicatedLog::push(Group group, Origin origin, std::uint64_t growth) {
  check(group.begin == last().end, "a group follows the one before it");
  Summary after = last();
  after.add(group, growth);
  pending_.push_back({std::move(group), origin, std::move(after)});
}

LogProgress ReplicatedLog::progress() const {
  const MutexLock lock(mutex_);
  return {last().end, forced_, marked_, durable_, visible_, last().term.term, last().commit};
}

LogOutline ReplicatedLog::outline() const {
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

// Following

Acceptance ReplicatedLog::accept(Bytes bytes, bool sole, bool may_cut) {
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
  push(*std::exchange(refused_, {}), Origin::another, demand.pages);
  halted_ = last().term.history == parts_.identity.history ? last().term.halted : "";
  return {Result::accepted, last().end};
}

// Nothing if the group is new, and can be added now.
std::optional<Acceptance> ReplicatedLog::judge_place(const Group& group) const {
  using Result = Acceptance::Result;
  if (group.end.address < first_.end.address) return Acceptance{};
  if (at(group.end.address).end == group.end) return Acceptance{Result::accepted, group.end};
  if (group.begin.address < durable_if_forced_) return Acceptance{Result::diverged};
  if (at(group.begin.address).end != group.begin) return Acceptance{Result::gap};

  const bool writer_idle = !writing_ && forced_ == last().end;
  const std::uint64_t waiting =
      (last().end.address - forced_.address) + (durable_.address - visible_.address);
  if ((group.begin != last().end && !writer_idle) ||
      waiting >= most_groups_waiting * parts_.options.group_bytes) {
    return Acceptance{Result::later};
  }
  return std::nullopt;
}

Admission ReplicatedLog::reserve_for(const Group& group, const Space::Demand& demand, bool sole) {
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

Admission ReplicatedLog::unless_log_is_held(Admission admission) {
  Holds& holds = parts_.maintenance.holds();
  const bool lacks_room = admission == Admission::disk_full ||
                          (admission == Admission::later && parts_.space.short_after(0));
  if (!lacks_room || holds.log_bytes() == 0) return admission;
  holds.give_way();
  return Admission::later;
}

void ReplicatedLog::cut(LogPoint point) {
  check(point.address >= durable_.address, "durable log is never cut");
  parts_.contents.admitted_growth -= last().growth - at(point.address).growth;
  while (last().end != point) pending_.pop_back();
  forced_ = point;
  marked_ = std::min(marked_, point.address);
  cut_ = true;
}

void ReplicatedLog::renew_promises() {
  PageIndex& index = parts_.contents.index;
  index.revisions().forget_promises();
  for (const Pending& pending : pending_) kept_by(pending.group, index).promise();
}

std::vector<Space::Demand> ReplicatedLog::prepare_for(std::vector<Space::Demand> wanted) {
  const MutexLock admitting(parts_.space.admitting);
  std::erase_if(wanted, [&](const Space::Demand& demand) {
    const bool refused = unless_log_is_held(parts_.space.check(demand)) == Admission::disk_full ||
                         (parts_.space.stuck && demand.pages > 0);
    return !refused;
  });
  return wanted;
}

// Durability

bool ReplicatedLog::note_durable(LogPoint point) {
  const MutexLock lock(mutex_);
  if (at(point.address).end != point) return false;
  durable_if_forced_ = std::max(durable_if_forced_, point.address);
  return advance_durable();
}

bool ReplicatedLog::note_replicated(std::uint64_t if_forced, std::uint64_t if_marked) {
  const MutexLock lock(mutex_);
  durable_if_forced_ = if_forced;
  durable_if_marked_ = if_marked;
  return advance_durable();
}

bool ReplicatedLog::advance_durable() {
  const std::uint64_t address = std::max(std::min(durable_if_forced_, forced_.address),
                                         std::min(durable_if_marked_, marked_));
  // An earlier primary's groups become durable only with this one's opening record.
  if (address <= durable_.address || address < opening_end_) return false;
  durable_ = at(address).end;
  parts_.writer.limit_durable(durable_.address);
  parts_.tail.on_force_ended(/*failed=*/false);
  return true;
}

void ReplicatedLog::mark_every_force(bool every) {
  const MutexLock lock(mutex_);
  mark_every_force_ = every;
}

void ReplicatedLog::request_mark() {
  const MutexLock lock(mutex_);
  mark_requested_ = marked_ < durable_.address;
}

bool ReplicatedLog::wants_mark() const {
  return mark_requested_ || (mark_every_force_ && marked_ < forced_.address);
}

// Leading

std::optional<std::vector<Buffer>> ReplicatedLog::lead(std::uint64_t epoch, Term term) {
  LogWriter& writer = parts_.writer;
  const MutexLock admitting(parts_.space.admitting);
  const MutexLock lock(mutex_);
  check(!leads_, "a store leads once at most");
  std::vector<LogRecord> records;
  records.emplace_back(EpochRecord{last().epochs, {epoch, last().commit}});
  records.emplace_back(TermRecord{term, parts_.identity.history, halted_});
  if (writing_ || forced_ != last().end ||
      forced_.address + LogWriter::room_for(encoded_size(records)) >
          parts_.segments.writable_end()) {
    return std::nullopt;
  }
  leads_ = true;
  refused_.reset();
  writer.begin_epoch(epoch);
  push(writer.seal_group(std::move(records), parts_.disk.now()), Origin::opening, 0);
  writer.reserve(last().end.address - forced_.address);
  opening_end_ = last().end.address;
  admitted_growth_ = last().growth;

  std::vector<Buffer> groups;
  for (const Pending& pending : pending_) {
    if (pending.group.begin.address >= durable_.address) groups.push_back(pending.group.bytes);
  }
  return groups;
}

void ReplicatedLog::halt(const std::string& reason) {
  constexpr std::size_t longest_reason = 512;  // The root has to hold it.
  if (!halted_.empty()) return;
  halted_ = reason.substr(0, longest_reason);
  publishing_ = false;
  const Term term = progress().term;
  const MutexLock admitting(parts_.space.admitting);
  if (parts_.writer.promised() + LogWriter::room_for(0) <= parts_.segments.writable_end()) {
    parts_.writer.append(TermRecord{term, parts_.identity.history, halted_});
  }
}

void ReplicatedLog::set_standby_rooms(std::vector<StandbyRoom> rooms) {
  const MutexLock lock(mutex_);
  credits_.emplace();
  for (StandbyRoom& standby : rooms) {
    // It is not known how much the log that it lacks would take.
    if (standby.taken < first_.end.address) standby.room = {};
    const std::uint64_t growth = at(standby.taken).growth;
    credits_->push_back({std::move(standby), growth});
  }
}

Admission ReplicatedLog::admit(const Space::Demand& demand, std::uint64_t growth, Admission own) {
  if (own != Admission::granted) return unless_log_is_held(own);
  const MutexLock lock(mutex_);
  if (last().end.address - visible_.address >= most_groups_waiting * parts_.options.group_bytes) {
    return Admission::later;
  }
  const Admission admission = check_standbys(demand);
  if (admission == Admission::granted) admitted_growth_ += growth;
  return admission;
}

Admission ReplicatedLog::admit_small(Admission own) {
  if (own != Admission::granted) return unless_log_is_held(own);
  const MutexLock lock(mutex_);
  return check_standbys({.empties = true});
}

Admission ReplicatedLog::check_standbys(const Space::Demand& demand) {
  if (!credits_) return Admission::later;
  // What a standby has yet to take is among what has yet to be indexed here.
  const std::uint64_t for_revisions = parts_.contents.index.revisions().promised_bytes();
  const auto fits = [&](const Credit& credit) STRAKE_REQUIRES(mutex_) {
    return Space::fits(demand, credit.standby.room, parts_.writer.promised(),
                       admitted_growth_ - credit.growth + for_revisions);
  };
  if (credits_->empty() || std::ranges::any_of(*credits_, fits)) return Admission::granted;

  const auto covered = [&](const Space::Demand& other) { return is_within(other, demand); };
  const auto same = [&](const Space::Demand& other) {
    return covered(other) && is_within(demand, other);
  };
  const bool first = wanted_.empty();
  if (wanted_.size() < most_wanted_demands && std::ranges::none_of(wanted_, same)) {
    wanted_.push_back(demand);
  }
  const bool refused = std::ranges::all_of(*credits_, [&](const Credit& credit) {
    return std::ranges::any_of(credit.standby.refused, covered);
  });
  if (first && !refused) listener_.on_room_wanted();
  return refused ? Admission::disk_full : Admission::later;
}

std::vector<Space::Demand> ReplicatedLog::take_wanted() {
  const MutexLock lock(mutex_);
  return std::exchange(wanted_, {});
}

// Forcing

bool ReplicatedLog::has_work() const {
  const MutexLock lock(mutex_);
  return forced_ != last().end || wants_mark();
}

bool ReplicatedLog::force(const std::function<void(CommitNumber)>& await_followers) {
  MutexLock lock(mutex_);
  writing_ = true;
  lock.unlock();
  const bool sealed = force_sealed();
  const bool own = !sealed && force_appends();

  lock.lock();
  if (wants_mark()) {
    mark_requested_ = false;
    const std::uint64_t address = (mark_every_force_ ? forced_ : durable_).address;
    lock.unlock();
    move_mark(address);
    listener_.on_marked();
    lock.lock();
  }
  writing_ = false;
  lock.unlock();
  // The archive takes a commit only once it is durable, so whoever publishes it does the waiting.
  if (sealed || own) await_followers(0);
  return sealed || own;
}

// Forces all that another thread has appended. Groups that lie together in memory share a write.
bool ReplicatedLog::force_sealed() {
  MutexLock lock(mutex_);
  const LogPoint from = forced_;
  const bool cut = std::exchange(cut_, false);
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

bool ReplicatedLog::force_appends() {
  auto records = parts_.writer.take();
  if (records.empty()) return false;
  Group sealed = parts_.writer.seal_group(std::move(records), parts_.disk.now());
  const std::uint64_t growth = demand_of(sealed, parts_.contents.index).pages;
  MutexLock lock(mutex_);
  push(std::move(sealed), Origin::appends, growth);
  const Group& group = pending_.back().group;  // It stays put until it is forced.
  lock.unlock();

  listener_.on_sealed(group.bytes);
  parts_.force_group(group);
  note_forced(group.end);
  return true;
}

void ReplicatedLog::note_forced(LogPoint end) {
  {
    const MutexLock lock(mutex_);
    forced_ = end;
    advance_durable();
  }
  listener_.on_forced();
}

void ReplicatedLog::move_mark(std::uint64_t address) {
  if (address > parts_.end_mark.address() && !parts_.end_mark.advance(address)) {
    parts_.disk.sleep(std::chrono::milliseconds(1));  // It is tried again at once.
    return parts_.end_mark.prepare_for_full_disk();
  }
  const MutexLock lock(mutex_);
  marked_ = std::max(marked_, address);
  advance_durable();
}

void ReplicatedLog::mark_durable() { move_mark(progress().durable.address); }

// Indexing

std::optional<Forced> ReplicatedLog::index() {
  const LogPosition before = indexed_;
  std::vector<Redo> leading_parts;
  MutexLock lock(mutex_);
  while (first_.end != durable_) {
    check(!pending_.empty() && pending_.front().group.end.address <= durable_.address,
          "only durable groups are applied");
    auto [group, origin, after] = std::move(pending_.front());
    pending_.pop_front();
    first_ = std::move(after);
    lock.unlock();

    if (origin == Origin::appends) {
      indexed_ += group.records.size();
      parts_.contents.apply(group, true);
      take_leading_parts(group, leading_parts);
    } else {
      apply_anothers(group);
    }
    if (origin == Origin::opening) {
      parts_.on_opened();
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

// A transaction's growth is promised until the backlog has it, or an epoch has cut it short.
void ReplicatedLog::apply_anothers(Group& group) {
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
  parts_.contents.newest().make_current();
}

}  // namespace strake::storage
