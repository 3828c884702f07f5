#include "store/maintenance.hpp"

namespace strake::storage {
namespace {

constexpr int absorbing_steps = 64;

}  // namespace

Maintenance::Maintenance(Disk& disk, const StoreOptions& options, Contents& contents,
                         Segments& segments, const LogWriter& log, Checkpoints& checkpoints,
                         Space& space, LogTail& tail, TailMemory& tail_memory)
    : options_(options),
      contents_(contents),
      segments_(segments),
      log_(log),
      checkpoints_(checkpoints),
      space_(space),
      tail_(tail),
      absorber_(contents),
      cleaner_(contents, options),
      pacer_(options, contents, tail_memory),
      state_scrub_(disk, checkpoints, contents.ledger.receipts(), segments, log),
      cleaned_at_checkpoint_(checkpoints.root().replay.resume.address) {}

// What the jobs of one step came to.
struct Maintenance::Tally {
  bool progressed = false;
  bool out_of_room = false;
  bool undecided = false;

  // Says whether this job got anything done.
  bool note(Progress progress) {
    progressed |= progress == Progress::some;
    out_of_room |= progress == Progress::no_room;
    undecided |= progress == Progress::unknown;
    return progress == Progress::some;
  }
};

bool Maintenance::absorb() {
  pacer_.replan();
  // Every maintainer may be waiting for the pages' disk, and commits need not.
  const bool extended = space_.log_nearly_full() &&
                        changing_segments_.take([&] { return extend_log(); }) == Progress::some;
  return absorb_some() || extended;
}

bool Maintenance::absorb_some() {
  const Time now = contents_.file.disk().steady_now();
  const auto step = [&] {
    const bool may_wait = contents_.backlog.unabsorbed_bytes() < options_.memory_bytes / 32;
    return absorber_.step(may_wait ? now - options_.absorbing_delay : never);
  };
  int steps = 0;
  while (steps < absorbing_steps && !cleaner_.warming() && step()) ++steps;
  contents_.index.trim(PageIndex::Trim::ahead);
  return steps > 0;
}

bool Maintenance::step() {
  const std::uint64_t old = contents_.snapshots->can_release() ? contents_.old_version_bytes() : 0;
  const Root root = checkpoints_.root();
  space_.survey(root, excess(old, options_.old_version_bytes_when_short()) +
                          segments_.held_before(root.replay.resume.address));
  pacer_.note_free_for_log(space_.free_for_log() +
                           segments_.held_before(root.replay.resume.address));
  const Plan plan = pacer_.replan();
  const bool eager = space_.scarce;

  Tally tally;
  tally.note(warming_.take([&] { return cleaner_.warm(plan.pages_fit, 2 * plan.write_bytes); }));
  tally.progressed |= absorb_some();
  tally.note(cleaner_.fold_hurried());
  resize_files(plan, eager, tally);
  write_pages(plan, eager, tally);
  scrubbing_.take([&] {
    contents_.scrub.step_if_due(pacer_.disk_is_quick());
    return Progress::none;  // It never ends, and makes no room.
  });
  const bool drained = plan.quiet && !tally.progressed;
  tally.note(checkpointing_.take([&] {
    state_scrub_.step_if_due(pacer_.disk_is_quick());
    return checkpoint(plan, eager || drained);
  }));
  // The room that a snapshot gives up comes back only as its slabs are compacted.
  const bool cramped = eager || space_.short_after(plan.tail_aim / 2);
  if (cramped) contents_.file.slabs().forget_peak(1);
  tally.note(tending_.take([&] { return cleaner_.tend_old_versions(cramped); }));

  if (drained && !tally.progressed && !tally.undecided) pacer_.note_drained();
  judge_room(plan, eager, tally);
  return tally.progressed || (tally.out_of_room && !eager);
}

void Maintenance::judge_room(const Plan& plan, bool eager, const Tally& tally) {
  const auto [progressed, out_of_room, undecided] = tally;
  // Only a step that saw how every job stands knows that nothing more can be done.
  const bool exhausted = eager && !progressed && !undecided;
  if (progressed || (!undecided && !out_of_room)) space_.stuck = false;
  if (exhausted && out_of_room) space_.stuck = true;
  if (out_of_room) space_.scarce = true;
  // Under load there is always progress to make.
  const bool relieved = exhausted || space_.has_room_for(plan.tail_aim);
  if (eager && !out_of_room && relieved) space_.scarce = false;
}

void Maintenance::resize_files(const Plan& plan, bool eager, Tally& tally) {
  // Space goes back slowly, since freeing gigabytes at once stalls a disk that discards.
  const Time now = contents_.file.disk().steady_now();
  Time due = next_giving_back_;
  const bool giving_back = eager || (now >= due && next_giving_back_.compare_exchange_strong(
                                                       due, now + options_.giving_back_interval));
  tally.note(changing_segments_.take([&] {
    const Progress extended = extend_log();
    return extended == Progress::none && giving_back ? remove_spare(plan, eager) : extended;
  }));
  tally.progressed |= giving_back && contents_.file.shrink();
}

// Folding could outrun compaction, and both could outrun the checkpoint that frees their slabs. So
// while the file is overgrown, each waits for the next.
void Maintenance::write_pages(const Plan& plan, bool eager, Tally& tally) {
  const std::uint64_t write = plan.write_bytes;
  const bool due = plan.hurry || pacer_.write_earned() ||
                   contents_.backlog.cleaned().resume.address < state_scrub_.log_damaged_before();
  const bool overgrown = !eager && contents_.file.slabs().overgrown();
  if (overgrown && checkpointing_.taken()) return;
  const bool compacted =
      tally.note(compacting_.take([&] { return cleaner_.compact(eager, 2 * write); }));
  if (overgrown && (compacted || compacting_.taken())) return;
  if (due || eager) tally.note(fold(eager ? options_.batch_bytes : write));
}

// Several threads fold at once, but one may have taken all that there is.
Progress Maintenance::fold(std::uint64_t bytes) {
  const bool alone = folders_++ == 0;
  const Progress progress = cleaner_.fold(bytes);
  const bool last = --folders_ == 0;
  if (progress == Progress::none && !(alone && last)) {
    return fold_out_of_room_ ? Progress::no_room : Progress::unknown;
  }
  fold_out_of_room_ = progress == Progress::no_room;
  return progress;
}

Progress Maintenance::extend_log() {
  const std::uint64_t cleaned = checkpoints_.root().replay.resume.address;
  const std::uint64_t room = space_.room_to_hold(segments_.held_before(cleaned));
  const auto retired = segments_.retire(cleaned, std::min(room, options_.held_log_bytes));
  segments_.add_spares(contents_.kept_log.sift(retired));
  const std::uint64_t wanted = space_.wanted_log_end();
  // A spare costs no space to reuse, and several can share one force of the folder.
  const std::uint64_t ample = wanted + segments_.size();
  if (segments_.end() < ample && segments_.reuse_spares(ample + space_.wanted_spare() / 4)) {
    return Progress::some;
  }
  if (segments_.end() >= wanted) return retired.empty() ? Progress::none : Progress::some;
  if (!space_.log_may_grow()) {
    if (space_.log_nearly_full()) space_.scarce = true;
    return Progress::none;
  }
  const bool worth_filling = pacer_.disk_is_quick() && !space_.log_nearly_full();
  return segments_.extend(worth_filling) ? Progress::some : Progress::no_room;
}

Progress Maintenance::remove_spare(const Plan& plan, bool eager) {
  // Spares come in bursts, as checkpoints and snapshots end, and are soon wanted again.
  const bool in_demand = !eager && contents_.backlog.weight() > 0;
  return segments_.remove_spare(in_demand ? plan.tail_aim : 0) ? Progress::some : Progress::none;
}

Progress Maintenance::checkpoint(const Plan& plan, bool eager) {
  // A pause ends well before commits would be refused for the room that a checkpoint frees.
  const bool cannot_wait = space_.stuck || space_.short_after(plan.tail_aim / 2 + segments_.size());
  if (checkpoints_.paused() && !cannot_wait) return Progress::none;
  const ReplayPoint cleaned = contents_.backlog.cleaned();
  const ReplayPoint replay = tail_.releasable(cleaned, space_.scarce);
  const std::uint64_t dead = contents_.file.slabs().usage().dead;
  const std::uint64_t freed = replay.resume.address - segments_.begin();
  const std::uint64_t advanced = replay.resume.address - checkpoints_.root().replay.resume.address;

  const std::uint64_t damaged_before = state_scrub_.log_damaged_before();
  const bool passes_damage =
      replay.resume.address >= damaged_before && replay.resume.address - advanced < damaged_before;
  const std::uint64_t distance = std::min(options_.checkpoint_bytes, plan.tail_aim / 4);
  const bool due =
      std::max(advanced, cleaned.resume.address - cleaned_at_checkpoint_) >= distance ||
      dead >= 2 * distance || damage_unsaved() || checkpoints_.whole_wanted() || passes_damage;
  const bool frees_space = dead > 0 || (advanced > 0 && freed >= segments_.size());
  if (!due && !(eager && frees_space)) return Progress::none;
  const std::uint64_t damage_changes = contents_.index.damage_changes();
  if (!checkpoints_.write(replay, log_, options_.receipts_per_file)) return Progress::no_room;
  damage_changes_saved_ = damage_changes;
  cleaned_at_checkpoint_ = cleaned.resume.address;
  return Progress::some;
}

}  // namespace strake::storage
