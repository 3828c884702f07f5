#include "store/maintenance/maintenance.hpp"
#include "store/commit/write_throttle.hpp"
#include "store/state/unarchived_log.hpp"

namespace strake::storage {
namespace {

// A store forgets the peak of its live bytes over a minute or two of idle steps, or once quiet.
constexpr std::uint64_t quiet_spells_per_peak = 40;
constexpr std::uint64_t tries_per_quiet_spell = 16;
constexpr std::uint64_t quiet_spells_per_retry = 16;  // Unless space is short.
constexpr std::uint64_t growths_per_backlog = 16;
constexpr auto log_end_period = std::chrono::seconds(1);
constexpr auto retirement_period = std::chrono::minutes(1);

}  // namespace

Maintenance::Maintenance(Disk& disk, const StoreOptions& options, Contents& contents,
                         Segments& segments, const LogWriter& log, Checkpoints& checkpoints,
                         Space& space, LogTail& tail, TailMemory& tail_memory)
    : disk_(disk),
      options_(options),
      contents_(contents),
      segments_(segments),
      log_(log),
      checkpoints_(checkpoints),
      space_(space),
      tail_(tail),
      tail_memory_(tail_memory),
      cleaner_(contents, options),
      pacer_(options, contents.backlog),
      cleaned_at_checkpoint_(checkpoints.root().replay.resume.address) {
  share_memory();
}

void Maintenance::share_memory() {
  const std::uint64_t backlog = contents_.backlog.weight();
  // The holes that evicted pages leave are no use to the backlog, so it keeps room for its slack.
  // Most of that fits under the target, which it seldom reaches.
  const std::uint64_t room =
      backlog_target_ + std::min(slack() / 3, contents_.index.budget().margin() / 2);
  const std::uint64_t spare = tail_memory_.trim(excess(room, backlog));
  contents_.index.balance_memory(backlog + spare, room,
                                 options_.measure_heap ? options_.measure_heap() : std::nullopt);

  // A longer backlog saves page writes until it is about as large as the pages themselves. It also
  // takes memory, disk and time to replay.
  const std::uint64_t useful = 2 * contents_.file.slabs().usage().live;
  const MemoryBudget& budget = contents_.index.budget();
  backlog_limit_ = std::min(std::clamp(useful, options_.min_tail_bytes, options_.max_tail_bytes),
                            budget.for_backlog_at_most());
  backlog_target_ = std::min(backlog_limit_ / 3 * 2, budget.for_backlog());
}

void Maintenance::note_disk(DiskState state) {
  pacer_.note_disk(state.slow);
  give_way_.note_log(state.stalling);
}

// It ends where commits would be slowed, or where the cache would lose much.
std::uint64_t Maintenance::slack() const {
  const std::uint64_t most = std::min(WriteThrottle::free_until(backlog_limit_),
                                      backlog_target_ + 2 * contents_.index.budget().margin());
  return excess(most, Pacer::longest_backlog(backlog_target_));
}

// What the jobs of one step came to.
struct Maintenance::Tally {
  bool progressed = false;
  bool out_of_room = false;

  // Says whether this job got anything done.
  bool note(Progress progress) {
    progressed |= progress == Progress::some;
    out_of_room |= progress == Progress::no_room;
    return progress == Progress::some;
  }
};

// While space is short, one thread works at a time. Only then can a step that gets nothing done
// conclude that nothing can be.
bool Maintenance::step() {
  require_log();
  read_doubtful_sectors();
  // This reads every slab, so it may meet a slow sector, and must not count as work on space.
  const bool warmed = warming_.take([&] { return cleaner_.warm(); }) == Progress::some;
  const bool eager = space_.wants_room();
  // An index is only a hint, and must not take the room that the pages need.
  const bool has_room = !soon_short() && !space_.short_after(options_.trail.bytes_per_volume() / 4);
  const bool indexed = !eager && has_room && !gives_way() && indexing_trail_.take([&] {
    return contents_.trail.index_some();
  }) == Progress::some;
  const bool alone = ++stepping_ == 1;
  // A refusal needs only a survey, so it must not wait for a read that may have met a slow sector.
  if (eager && !alone && others_only_read()) survey();
  const bool progressed = (alone || !eager) && do_jobs(eager);
  --stepping_;
  return progressed || warmed || indexed;
}

bool Maintenance::step_without_pages() {
  if (space_.wants_room() || disk_.overwrites_lack_room()) return false;
  ++stepping_;
  survey();
  Tally tally;
  tally.note(changing_segments_.take([&] { return extend_log(); }));
  tally.note(checkpointing_.take([&] { return reserve_state(); }));
  --stepping_;
  return tally.progressed;
}

bool Maintenance::others_only_read() const {
  const unsigned reading = cleaner_.readers().count();  // First, so that it can only be too low.
  return stepping_ == reading + 1;
}

void Maintenance::survey() {
  const std::uint64_t reads_ended = cleaner_.readers().reads_ended();
  const std::uint64_t old = contents_.snapshots->can_release() ? contents_.old_version_bytes() : 0;
  space_.survey(
      excess(old, options_.old_version_bytes_when_short()) + contents_.index.unswept_bytes(),
      [&] { return others_only_read() && cleaner_.readers().reads_ended() == reads_ended; });
  space_.note_follower(tail_.held_bytes() > log_.forced() % segments_.size());
  const std::uint64_t too_long =
      std::min(backlog_target_ + give_way_.debt(), WriteThrottle::free_until(backlog_limit_));
  give_way_.update(slack(), space_.wants_room() || contents_.backlog.weight() >= too_long,
                   disk_.steady_now());
  space_.note_pinned_log(tail_.pinned_from());
  sharing_memory_.take([&] { return share_memory_if_due(); });
}

// The backlog takes its memory from the cache, so a sudden change in it cannot wait.
Progress Maintenance::share_memory_if_due() {
  const Time now = disk_.steady_now();
  const std::uint64_t backlog = contents_.backlog.weight();
  const std::uint64_t change =
      std::max(backlog, backlog_when_shared_) - std::min(backlog, backlog_when_shared_);
  if (now - memory_shared_ < options_.rest_between_sharings && change < options_.memory_bytes / 256)
    return Progress::none;
  memory_shared_ = now;
  backlog_when_shared_ = backlog;
  share_memory();
  return Progress::none;
}

bool Maintenance::do_jobs(bool eager) {
  survey();
  Tally tally;
  checkpointing_.take([&] { return record_log_end(); });
  disk_.restore_room_for_overwrites();
  if (disk_.overwrites_lack_room()) return tally.progressed;  // Any write would take more.
  ++steps_since_mending_;
  ++steps_since_retrying_;
  // Jobs that found no room are costly to try, and would most likely fail again.
  const std::uint64_t steps_per_try = 1 + options_.quiet_steps / tries_per_quiet_spell;
  if (space_.stuck && ++stuck_steps_ % steps_per_try != 0) return tally.progressed;
  resize_files(eager, tally);
  const bool folded = write_pages(eager, tally);
  if (eager && !folded) make_room(tally);
  tally.note(checkpointing_.take([&] { return contents_.trail.trim(); }));
  tally.note(checkpointing_.take([&] { return contents_.trail.save_if_due(); }));
  const bool drained = pacer_.quiet() && !tally.progressed;
  tally.note(checkpointing_.take([&] { return checkpoint(eager || drained); }));
  // The room that a snapshot gives up comes back only as its slabs are compacted.
  const bool cramped = eager || soon_short();
  if (cramped) contents_.file.slabs().forget_peak(1);
  tally.note(tending_.take([&] { return cleaner_.tend_old_versions(folded, cramped); }));
  if (space_.backup_in_the_way.exchange(false))
    tally.progressed |= contents_.snapshots->expire_backup();
  tally.note(mending_.take([&] { return mend(); }));
  tally.note(mending_.take([&] { return compact_set_aside(cramped); }));
  if (!eager && !gives_way()) tally.note(checkpointing_.take([&] { return draft_checkpoint(); }));

  const auto [progressed, out_of_room] = tally;
  if (!progressed) note_idle_step();
  if (eager) space_.stuck = out_of_room && !progressed;
  space_.trail_full = space_.trail_in_the_way() && (space_.trail_full || (eager && !progressed));
  if (out_of_room) space_.scarce = true;
  // Under load there is always progress to make.
  const bool relieved = !progressed || space_.has_room_for(backlog_limit_);
  if (eager && !out_of_room && relieved) space_.scarce = false;
  return progressed || (out_of_room && !eager);
}

void Maintenance::resize_files(bool eager, Tally& tally) {
  // Space goes back slowly, since freeing gigabytes at once stalls a disk that discards.
  const bool giving_back =
      eager || (!gives_way() && ++steps_ % options_.steps_per_giving_back == 0);
  tally.note(changing_segments_.take([&] {
    const Progress extended = extend_log();
    return extended != Progress::some && giving_back && remove_spare(eager) ? Progress::some
                                                                            : extended;
  }));
  contents_.file.slabs().keep_at_most(space_.slabs_to_keep());
  contents_.file.slabs().note_reserved(space_.reserved_in_page_file(backlog_limit_));
  tally.progressed |= giving_back && shrink_pages();
  if (contents_.trail.lacks_room())  // Before another file takes what the pages have given up.
    tally.note(checkpointing_.take([&] { return find_room_for_trail(); }));
  tally.note(checkpointing_.take([&] { return reserve_state(); }));
  tally.note(resizing_pages_.take([&] { return reserve_pages(); }));
}

Progress Maintenance::find_room_for_trail() {
  const Progress progress = contents_.trail.save_if_due();
  if (progress == Progress::some || !space_.trail_stops_erasing()) return progress;
  const bool saved = lend_log_to(trail::trail_folder) && contents_.trail.save();
  return saved ? Progress::some : Progress::no_room;
}

Progress Maintenance::reserve_pages() {
  const Slabs& slabs = contents_.file.slabs();
  const std::uint64_t lacking = excess(space_.wanted_page_file(backlog_limit_), slabs.usage().file);
  if (lacking == 0) return Progress::none;
  const std::uint64_t free = round_down(disk_.free_bytes(PageFile::folder), slabs.slab_bytes());
  return free == 0 ? Progress::none
                   : contents_.file.grow(std::min(std::max(lacking, growth_step()), free));
}

// Each growth takes a force. So a busy store takes larger steps, and keeps them for a while.
std::uint64_t Maintenance::growth_step() const {
  return space_.wants_room() || soon_short() ? 0 : contents_.backlog.growth() / growths_per_backlog;
}

bool Maintenance::shrink_pages() {
  MutexLock lock(space_.admitting);
  const auto size = contents_.file.slabs().begin_shrinking(space_.least_page_file(backlog_limit_) +
                                                           2 * growth_step());
  lock.unlock();
  if (size) contents_.file.shrink(*size);
  return size.has_value();
}

// Folding could outrun compaction, and both could outrun the checkpoint that frees their slabs. So
// while the file is overgrown, each waits for the next.
bool Maintenance::write_pages(bool eager, Tally& tally) {
  const std::uint64_t write = pacer_.write_size();
  const bool due = pacer_.allows(backlog_target_, cleaner_.bytes_folded(), give_way_.debt());
  if (!eager && gives_way()) return false;
  const bool overgrown = !eager && contents_.file.slabs().overgrown();
  if (overgrown && checkpointing_.taken()) return false;
  const bool compacted = tally.note(compacting_.take([&] {
    const Progress progress = cleaner_.compact(eager, 2 * write);
    if (eager && progress == Progress::none && !contents_.snapshots->has_released())
      space_.note_compacted();
    return progress;
  }));
  if (overgrown && (compacted || compacting_.taken())) return false;
  if (eager) return tally.note(cleaner_.fold(options_.batch_bytes));
  return due && tally.note(cleaner_.fold_within_bound(write));
}

// For when the usual jobs find no room, or free too little of it.
void Maintenance::make_room(Tally& tally) {
  const Slabs& slabs = contents_.file.slabs();
  const bool blocked = contents_.backlog.weight() > 0 && tally.out_of_room;
  if (blocked &&
      (tally.note(cleaner_.fold_without_growing()) || tally.note(cleaner_.fold_without_room())))
    return;
  if (slabs.usage().dead > 0 || tally.progressed || !(blocked || space_.pages_short())) return;
  const auto compact = [&](std::uint64_t least_loss) {
    // Images may pack worse than they did, and must not overflow the last free slab.
    if (slabs.usage().free <= slabs.slab_bytes()) least_loss = slabs.slab_bytes() / 8;
    const auto job = [&] { return cleaner_.compact_any(least_loss); };
    return tally.note(with_a_slab([&] { return compacting_.take(job); }));
  };
  const bool log_short = blocked && space_.erasing_short();
  if (compact(slabs.slab_bytes() / (log_short ? 8 : 32)) || !blocked) return;
  // The reserve is of no use once erasing has no log, and only folding in turn frees that. But what
  // snapshots keep comes back once they end, by compaction.
  const auto fold = [&] { return cleaner_.fold(options_.batch_bytes, Slabs::least_reserve); };
  if (log_short && contents_.index.space_use().old_disk == 0 && tally.note(with_a_slab(fold)))
    return;
  compact(0);
}

// Tries a job again in room that the log lends, if the pages have no free slab at all.
Progress Maintenance::with_a_slab(const std::function<Progress()>& job) {
  const Progress progress = job();
  if (progress != Progress::no_room || contents_.file.slabs().usage().free > 0) return progress;
  const auto borrow = [&] {
    return lend_log_to(PageFile::folder) ? Progress::some : Progress::none;
  };
  return checkpointing_.take(borrow) == Progress::some ? job() : progress;
}

Progress Maintenance::reserve_state() {
  if (const Time now = disk_.steady_now(); now - refusals_aged_ >= refusal_period) {
    space_.age_refusals();
    refusals_aged_ = now;
  }
  const std::uint64_t before = checkpoints_.room();
  const std::uint64_t wanted = space_.wanted_state_room();
  // The journal can grow a little at a time, whereas the log grows by whole segments.
  const bool log_first = space_.state_unreserved() && space_.erasing_short();
  space_.state_full =
      before < wanted && (!checkpoints_.reserve(log_first ? 0 : wanted) || log_first);
  const bool moved =
      (space_.state_full || checkpoints_.is_in_log_folder()) && find_room_for_state();
  if (moved) space_.state_full = false;  // Until the next step has tried again.
  if (space_.journal_running_out()) reserve_for_changes();
  // On a disk that it shares, the log or the pages may have room to give.
  if (space_.state_full && space_.state_short()) space_.scarce = true;
  return moved || checkpoints_.room() > before ? Progress::some : Progress::none;
}

// For when the journal cannot have all the room that it wants, or is relocated. Says whether it
// gained.
bool Maintenance::find_room_for_state() {
  const std::uint64_t ample = space_.ample_state_room();
  const std::uint64_t free = disk_.free_bytes(state_folder);
  if (checkpoints_.is_in_log_folder() && free >= 3 * ample)
    return checkpoints_.move(false, ample, from_free_space(disk_), log_);
  if (!space_.state_starved()) return false;
  const std::uint64_t modest = space_.modest_state_room();
  if (checkpoints_.reserve(modest)) return true;
  const bool log_has_more = disk_.free_bytes(Segments::folder) >= free + modest;
  if (log_has_more && checkpoints_.move(true, modest, from_free_space(disk_), log_)) return true;

  // Without room of its own yet, it borrows only for a checkpoint that frees some.
  if (space_.state_unreserved()) return false;
  const RoomMaker from_log = [&](const std::string& name, std::uint64_t /*bytes*/) {
    return hand_over_segment(name);
  };
  if (space_.least_state_room() <= segments_.size())
    return checkpoints_.move(true, segments_.size(), from_log, log_);
  return checkpoints_.relocate_receipts(options_.state_room_bytes / 4, segments_.size(), from_log,
                                        log_);
}

bool Maintenance::hand_over_segment(const std::string& name) {
  const auto least_end = [&] {
    return std::max(space_.least_log_end(), segments_.least_round_end()) + segments_.size();
  };
  const auto hand_over = [&] {
    const bool done =
        (segments_.end() >= least_end() && segments_.rename_spare(name)) ||
        (!segments_.last_is_empty() && shorten_log(least_end) && segments_.rename_past_end(name));
    return done ? Progress::some : Progress::none;
  };
  return changing_segments_.take(hand_over) == Progress::some;
}

// The pages would take all that is free, and their slabs come back only by checkpoints.
void Maintenance::reserve_for_changes() { checkpoints_.reserve_for_changes(segments_.size() / 4); }

void Maintenance::note_idle_step() {
  pacer_.note_idle_step();
  const std::uint64_t steps = pacer_.quiet() ? 1 : quiet_spells_per_peak * options_.quiet_steps;
  contents_.file.slabs().forget_peak(1.0 / steps);
}

// A read of a bad sector wears the disk, so these are rare. It is slow too, so they are no part of
// a step, for which commits may be waiting. None is progress, or the store would never be idle.
void Maintenance::read_doubtful_sectors() {
  mending_.take([&] {
    if (contents_.index.damage().empty()) steps_since_mending_ = 0;
    if (steps_since_mending_ >= options_.quiet_steps) {
      cleaner_.retry_damaged();
      steps_since_mending_ = 0;
    }
    const std::uint64_t spells = space_.wants_room() || soon_short() ? 1 : quiet_spells_per_retry;
    if (steps_since_retrying_ >= spells * options_.quiet_steps && !cleaner_.retry_set_aside())
      steps_since_retrying_ = 0;
    return Progress::none;
  });
  scrubbing_.take([&] {
    if (!space_.wants_room() && !gives_way()) scrub_.step();
    return Progress::none;
  });
}

Progress Maintenance::mend() {
  const Progress progress = cleaner_.mend();
  if (progress == Progress::some) steps_since_mending_ = options_.quiet_steps;  // On to the next.
  return progress;
}

Progress Maintenance::compact_set_aside(bool eager) {
  return compacting_.take([&] { return cleaner_.compact_set_aside(eager); });
}

Progress Maintenance::extend_log() {
  const auto retired = segments_.retire(checkpoints_.root().replay.resume.address);
  segments_.add_spares(contents_.kept_log.sift(holds_.sift(retired, space_.stuck)));
  const std::uint64_t wanted = space_.wanted_log_end();
  // A spare costs no space to reuse, and several can share one force of the folder.
  const std::uint64_t ample = wanted + segments_.size();
  const bool was_lent = segments_.last_is_empty();
  if (segments_.end() < ample && segments_.reuse_spares(ample + space_.wanted_spare() / 4)) {
    // Erasing cannot wait for a second segment to be freed.
    if (was_lent && space_.erasing_short()) segments_.add_empty();
    return Progress::some;
  }
  if (segments_.end() >= wanted) return retired.empty() ? Progress::none : Progress::some;
  if (checkpoint_failed_) return Progress::no_room;  // More log would only lengthen a restart.
  if (!space_.log_may_grow()) {
    if (space_.log_nearly_full()) space_.note_log_lacks_room();
    // The last segment is all that there is to lend, so checkpoints must have their room first.
    const bool needs_last =
        segments_.writable_end() < segments_.least_round_end() && !space_.state_starved();
    return needs_last && segments_.add_empty() ? Progress::some : Progress::none;
  }
  const bool worth_filling = pacer_.disk_is_quick() && !gives_way() && !space_.log_nearly_full();
  const std::uint64_t ahead = worth_filling || soon_short() ? 0 : space_.wanted_spare() / 4;
  if (segments_.extend(worth_filling, 1 + ahead / segments_.size())) return Progress::some;
  space_.note_log_lacks_room();
  return Progress::no_room;
}

bool Maintenance::remove_spare(bool eager) {
  // Spares come in bursts, as checkpoints and snapshots end, and are soon wanted again.
  const bool in_demand = !eager && contents_.backlog.weight() > 0;
  if (segments_.remove_spare(in_demand ? backlog_limit() : 0)) return true;
  // The log may have been lengthened for a commit that never came.
  if (in_demand || !shorten_log([&] { return space_.wanted_log_end() + 2 * segments_.size(); }))
    return false;
  segments_.remove_past_end();
  return true;
}

bool Maintenance::shorten_log(const std::function<std::uint64_t()>& least_end) {
  const MutexLock lock(space_.admitting);
  if (segments_.end() < least_end() + segments_.size()) return false;
  segments_.shorten();
  return true;
}

bool Maintenance::try_record_log_end() {
  const auto record = [&] {
    checkpoints_.record_log_end(log_.durable(), tail_.followed());
    return Progress::some;
  };
  return checkpointing_.take(record) == Progress::some;
}

// For a copy that is adopted as a new history, whose marks no longer say where its log ends.
Progress Maintenance::record_log_end() try {
  const Time now = disk_.steady_now();
  if (now - log_end_recorded_ >= log_end_period) {
    checkpoints_.record_log_end(log_.durable(), tail_.followed());
    log_end_recorded_ = now;
  }
  return Progress::none;
} catch (const NoDescriptors&) {
  return Progress::none;  // Nothing was written, and it is tried again.
}

bool Maintenance::log_was_removed() const {
  if (checkpoints_.root().member) return false;
  const std::uint64_t last = excess(log_.forced(), 1);
  return !segments_.find(last / segments_.size()) && last >= segments_.begin();  // Or retired.
}

// An idle server must stop too, while its memory still has what the log had.
void Maintenance::require_log() try {
  const Time now = disk_.steady_now();
  if (now - log_seen_.load() < log_end_period) return;
  log_seen_ = now;
  if (log_was_removed()) {
    throw DiskError(disk_.path(Segments::folder) + " was moved or removed while it was in use");
  }
} catch (const NoDescriptors&) {  // NOLINT(bugprone-empty-catch): it looks again soon.
}

void Maintenance::store_all(const ReplayPoint& end) {
  // A checkpoint that failed has kept its turn, and none may follow it (S4).
  checkpointing_.take([&] {
    while (cleaner_.fold(options_.batch_bytes) == Progress::some) {
    }
    contents_.trail.save();
    const ReplayPoint unarchived = tail_.releasable(end, /*scarce=*/false);
    if (contents_.backlog.cleaned().commit != end.commit ||
        !checkpoints_.write(end, log_, options_.receipts_per_file)) {
      return Progress::none;
    }
    // A checkpoint has the accounts exactly as they were at its replay point.
    if (unarchived.resume.address < end.resume.address &&
        contents_.ledger.accounts()
            .between(unarchived.resume.address, end.resume.address)
            .empty()) {
      note_unarchived_log(disk_, checkpoints_.root(), unarchived);
    }
    return Progress::some;
  });
}

// For a database that came to a full disk before it had room in each folder. Says whether the
// folder gained any. Call it with the turn for checkpoints.
bool Maintenance::lend_log_to(const std::string& folder) {
  const auto lend = [&] {
    if (lent_in_vain_.contains(folder)) return Progress::none;
    const std::uint64_t before = disk_.free_bytes(folder);
    const std::uint64_t log_before = disk_.free_bytes(Segments::folder);
    // Nothing goes on without checkpoints, so they may take the room for erasing too.
    if (segments_.last_is_empty() && folder == state_folder &&
        shorten_log([&] { return space_.least_log_end(); })) {
      segments_.remove_past_end();
    }
    if (!segments_.empty_last()) return Progress::none;
    if (disk_.free_bytes(folder) > before) return Progress::some;
    // The journal can follow the room to the log's disk.
    if (folder == state_folder && disk_.free_bytes(Segments::folder) > log_before)
      return Progress::some;
    lent_in_vain_.insert(folder);  // It may be another disk.
    return Progress::none;
  };
  if (changing_segments_.take(lend) != Progress::some) return false;
  find_room_for_state();
  if (space_.state_starved()) reserve_for_changes();
  return true;
}

Progress Maintenance::draft_checkpoint() {
  if (disk_.steady_now() - drafted_ < options_.rest_between_drafts ||
      !checkpoints_.draft(options_.extents_per_draft, options_.scrub_period)) {
    return Progress::none;
  }
  drafted_ = disk_.steady_now();
  return Progress::some;
}

Progress Maintenance::checkpoint_now() {
  return checkpointing_.take([&] {
    checkpoint_wanted_ = true;
    return checkpoint(false);
  });
}

// Whether the file is growing past its bound for want of a checkpoint.
bool Maintenance::slabs_awaited() const {
  const Slabs& slabs = contents_.file.slabs();
  const Slabs::Usage usage = slabs.usage();
  const std::uint64_t worth_it = std::max(usage.live / 64, 4 * slabs.slab_bytes());
  return usage.dead >= worth_it && slabs.overgrown();
}

void Maintenance::copy_check_outs() {
  check_outs_copied_ = check_outs_copied_.value_or(0);
  PageIndex& index = contents_.index;
  if (!options_.copies_check_outs || index.head(check_out_page).newest == 0) return;
  const ImageAddress base = index.base_address(check_out_page);
  if (base.commit == check_outs_copied_ || base.location.size() == 0 || index.damage().has(base.id))
    return;
  const auto recipe = index.recipe(base.id, base.commit, Use::no);
  const auto images = recipe ? contents_.builder.build({*recipe}, Retry::no) : std::vector<Image>();
  if (images.empty() || !images.front().page.whole()) return;
  // A history that was given up may have left another image under the same commit.
  const auto copy = contents_.second_copy.read(base);
  const bool same =
      copy && std::ranges::equal(copy->encoded().bytes(), images.front().page.encoded().bytes());
  if (same || contents_.second_copy.write(images.front())) check_outs_copied_ = base.commit;
}

// A start makes the trail's entries anew from the replay point, so that must not pass any that are
// unsaved. Each save takes a block at least, which a full disk spends only to free a file of the
// log.
bool Maintenance::waits_for_trail(const ReplayPoint& replay) const {
  const bool frees_log = replay.resume.address >= segments_.begin() + segments_.size();
  return contents_.trail.lacks_room() ||
         (!frees_log && (space_.wants_room() || space_.short_after(0)) &&
          contents_.trail.has_unsaved());
}

Progress Maintenance::checkpoint(bool eager) {
  if (!check_outs_copied_) copy_check_outs();
  if (holds_.checkpoints_paused() && !soon_short()) return Progress::none;
  const ReplayPoint cleaned = contents_.backlog.cleaned();
  ReplayPoint replay = tail_.releasable(cleaned, space_.log_in_the_way());
  const bool is_held = waits_for_trail(replay);
  if (is_held) replay = checkpoints_.root().replay;
  const std::uint64_t dead = contents_.file.slabs().usage().dead;
  const std::uint64_t freed = replay.resume.address - segments_.begin();
  const std::uint64_t advanced = replay.resume.address - checkpoints_.root().replay.resume.address;

  const std::uint64_t distance = std::min(options_.checkpoint_bytes, backlog_limit_ / 4);
  const bool renews = checkpoints_.is_damaged() || (checkpoints_.draft_is_ready() &&
                                                    checkpoints_.age() >= options_.scrub_period);
  const bool due =
      std::exchange(checkpoint_wanted_, false) || renews ||
      std::max(advanced, cleaned.resume.address - cleaned_at_checkpoint_) >= distance ||
      dead >= 2 * distance || slabs_awaited() || contents_.index.damage().changed();
  const bool frees_space = dead > 0 || (advanced > 0 && freed >= segments_.size());
  // Old receipts go at a checkpoint, and may be what fills the journal's disk.
  const Time now = disk_.steady_now();
  const bool may_free_state = space_.state_full && now - checkpointed_ >= retirement_period;
  if (!due && !(eager && frees_space) && !may_free_state && !checkpoint_failed_)
    return Progress::none;
  checkpointed_ = now;
  copy_check_outs();
  if (!is_held && !contents_.trail.save()) replay = checkpoints_.root().replay;
  contents_.ledger.accounts().forget_before(checkpoints_.root().replay.resume.address,
                                            contents_.snapshots->oldest_from(0).value_or(0));
  const auto write = [&] { return checkpoints_.write(replay, log_, options_.receipts_per_file); };
  bool written = write();
  while (!written && frees_space && space_.state_unreserved() && lend_log_to(state_folder))
    written = write();
  checkpoint_failed_ = !written;
  if (checkpoint_failed_) return Progress::no_room;
  cleaned_at_checkpoint_ = cleaned.resume.address;
  return Progress::some;
}

}  // namespace strake::storage
