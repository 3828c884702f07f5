#include "store/space/space.hpp"

#include "model/limits.hpp"

namespace strake::storage {
namespace {

constexpr std::uint64_t most_spare_segments = 32;
// A follower that has kept log for this long is not about to give it back.
constexpr auto wait_for_follower = std::chrono::seconds(1);

// With the images' frames, and the unused ends of slabs.
std::uint64_t as_stored(std::uint64_t growth) { return growth + growth / 32; }
std::uint64_t largest_growth(std::uint64_t stored) { return stored - stored / 33; }

// What the live images take, or would after compaction that is not too costly.
std::uint64_t packed(const Slabs::Usage& slabs) {
  return std::min(slabs.file - slabs.free - slabs.dead, Slabs::packed(slabs.live));
}

}  // namespace

Space::Space(Disk& disk, const StoreOptions& options, const Contents& contents,
             const Segments& segments, const LogWriter& log, const Checkpoints& checkpoints)
    : disk_(disk),
      contents_(contents),
      segments_(segments),
      log_(log),
      checkpoints_(checkpoints),
      most_erase_reserve_(options.erase_log_bytes),
      state_reserve_(options.state_room_bytes),
      restart_reserve_(segments.size() / 2),
      margin_((Slabs::reserve + 2) * contents.file.slabs().slab_bytes()) {}

std::uint64_t Space::state_bytes(const Demand& demand) {
  constexpr std::uint64_t per_commit = 128;  // A receipt, and a verdict of a new session.
  return per_commit + demand.accounts + demand.kept_images * RevisionTable::row_bytes +
         demand.new_extents * Checkpoints::extent_bytes * 65 / 64;
}

Admission Space::check(const Demand& demand) {
  if (disk_.overwrites_lack_room()) return Admission::disk_full;
  const std::uint64_t survey = exact_survey_;
  const bool grows = demand.pages > 0;
  // full() reports these for as long as they last. They can outlast the lack of room, and all that
  // has since been freed must not then be noted as too little.
  const bool flagged = stuck || trail_full || (state_full && state_short());
  if (const auto futile = check_with_log_gone(demand)) {
    futile_.note(1);
    if (*futile == Admission::later || survey == 0 || survey != exact_survey_)
      return Admission::later;
    note_refusal();
    return Admission::disk_full;
  }
  Admission admission = check_trail(demand.effect());
  if (admission == Admission::granted) admission = check_pages(demand.pages);
  if (admission == Admission::granted)
    admission = check_state(state_bytes(demand), demand.effect());
  if (admission == Admission::granted) {
    admission = check_log(demand.log + LogWriter::room_for(0), demand.effect(), demand.pages);
  }
  if (admission == Admission::granted && grows) {
    admission = check_page_file(demand.pages);
  } else if (admission == Admission::later && !short_after(demand.log + demand.pages)) {
    growth_awaited_.note(demand.pages);  // With room for all, the files may grow side by side.
  }
  if (admission == Admission::disk_full && (survey == 0 || survey != exact_survey_)) {
    scarce = true;  // The next is made alone.
    return Admission::later;
  }
  if (admission == Admission::disk_full && backup_may_yield(demand)) {
    backup_in_the_way = true;
    scarce = true;
    return Admission::later;
  }
  if (admission == Admission::disk_full) {
    if (!flagged) note_refusal();
  } else if (admission == Admission::granted && grows && room_wanted_ != 0) {
    room_wanted_ = 0;
  }
  return admission;
}

// The other checks ask for room, and so would have the follower left behind.
std::optional<Admission> Space::check_with_log_gone(const Demand& demand) const {
  const Time kept_since = follower_keeps_log_since_;
  if (kept_since == never) return std::nullopt;
  if (demand.provisional) {
    // It leaves what the log keeps in hand, or maintenance would find the disk short in its place.
    const std::uint64_t bytes = demand.log + wanted_spare() + segments_.size();
    if (log_apart_ ? !log_can_grow_by(bytes, 0) : short_after(bytes + demand.pages)) {
      const bool waited = disk_.steady_now() - kept_since > wait_for_follower;
      return waited ? Admission::disk_full : Admission::later;
    }
  }
  const std::uint64_t end = log_end_needed(demand.log + LogWriter::room_for(0), demand.effect());
  const std::uint64_t log =
      round_up(end, segments_.size()) - round_down(log_.promised(), segments_.size());
  if (log_apart_) return log > most_for_log_ ? std::optional(Admission::disk_full) : std::nullopt;

  const auto fits = [&](std::uint64_t pages) {
    return log + (demand.pages > 0 ? pages : 0) <= most_for_log_and_pages_;
  };
  if (!fits(as_stored(demand.pages) + margin_)) return Admission::disk_full;
  // Only folding shows how much of what is promised the pages take.
  if (!fits(page_room_needed(demand.pages)) && !stuck) return Admission::later;
  return std::nullopt;
}

// A backup keeps room only on the pages' disk, which the log and the journal may or may not share.
// If that has enough for all three, it is not what the commit lacks.
bool Space::backup_may_yield(const Demand& demand) const {
  const std::uint64_t kept = kept_for_backups_;
  const std::uint64_t free = excess(free_for_pages_, free_slab_bytes_);
  const std::uint64_t pages = demand.pages + margin_;
  const std::uint64_t log =
      demand.log + restart_reserve_ + (demand.pages > 0 ? erase_reserve_.load() : 0);
  const std::uint64_t most_needed =
      page_room_needed(demand.pages) +
      excess(log_.promised() + log + 2 * segments_.size(), segments_.writable_end()) +
      excess(wanted_state_room(), checkpoints_.room());
  // What the log would still lack, once it had recycled all that it has.
  const std::uint64_t log_lacks =
      excess(log + segments_.begin(), segments_.writable_end() + excess(free_for_log_, free));
  return kept > 0 && free < most_needed && pages + log_lacks <= attainable() + kept;
}

// Each figure is the bound that the matching check applies.
Room Space::room() const {
  Room room;
  if (disk_.overwrites_lack_room()) return room;
  for (const Effect effect : {Effect::grows, Effect::erases, Effect::drops}) {
    const std::uint64_t end = segments_.writable_end();
    const std::uint64_t kept =
        effect == Effect::drops
            ? restart_reserve_ / 2
            : restart_reserve_ + (effect == Effect::grows ? erase_reserve_.load() : 0);
    const bool any = log_end_needed(0, effect) <= end && !trail_stops(effect);
    room.log_end.push_back(any ? excess(end, kept + LogWriter::room_for(0)) : 0);
    room.state.push_back(excess(checkpoints_.room(), state_needed(effect)));
  }
  const std::uint64_t promised =
      contents_.promised_growth();  // First, as folding releases it last.
  const Slabs::Usage slabs = contents_.file.slabs().usage();
  if (!stuck)
    room.pages = excess(largest_growth(excess(slabs.file, packed(slabs) + margin_)), promised);
  return room;
}

bool Space::fits(const Demand& demand, const Room& room, std::uint64_t log_end,
                 std::uint64_t pages_taken) {
  const auto effect = static_cast<std::size_t>(demand.effect());
  return effect < std::min(room.log_end.size(), room.state.size()) &&
         log_end + demand.log <= room.log_end[effect] &&
         state_bytes(demand) <= room.state[effect] &&
         (demand.pages == 0 || pages_taken + demand.pages <= room.pages);
}

Admission Space::check_small_record() {
  if (disk_.overwrites_lack_room()) return Admission::disk_full;
  const std::uint64_t room = LogWriter::room_for(0);
  const bool fits = least_log_end() + room <= segments_.writable_end();
  return fits ? Admission::granted : check_log(room, Effect::erases, 0);
}

bool Space::trail_in_the_way() const {
  const trail::Trail& trail = contents_.trail;
  return trail.lacks_room() &&
         (trail.backlog() > 0.5 || log_.forced() >= segments_.begin() + segments_.size());
}

bool Space::trail_stops_erasing() const {
  return trail_in_the_way() && (erasing_short() || contents_.trail.backlog() > 0.5);
}

bool Space::trail_stops(Effect effect) const {
  return trail_in_the_way() && (effect == Effect::grows || contents_.trail.backlog() > 1);
}

Admission Space::check_trail(Effect effect) {
  if (!trail_stops(effect)) return Admission::granted;
  scarce = true;
  const bool hopeless = effect == Effect::grows ? trail_full : stuck;
  return hopeless ? Admission::disk_full : Admission::later;
}

Admission Space::check_pages(std::uint64_t growth) {
  // Erasing takes no more than it gives back, and is how a user makes room.
  if (growth == 0) return Admission::granted;
  if (page_room_needed(growth) <= free_for_pages_) return Admission::granted;
  growth_refused_.note(growth);
  scarce = true;
  const bool hopeless = stuck || as_stored(growth) + margin_ > attainable() + left_by_log_;
  return hopeless ? Admission::disk_full : Admission::later;
}

Admission Space::check_page_file(std::uint64_t growth) {
  const std::uint64_t needed = page_room_needed(growth);  // First, as folding releases it last.
  const Slabs::Usage slabs = contents_.file.slabs().usage();
  if (packed(slabs) + needed <= slabs.file) return Admission::granted;
  growth_awaited_.note(growth);
  return stuck ? Admission::disk_full : Admission::later;
}

std::uint64_t Space::page_room_needed(std::uint64_t growth) const {
  return as_stored(contents_.promised_growth() + growth) + margin_;
}

std::uint64_t Space::page_file_with(bool more_in_hand, std::uint64_t backlog_limit) const {
  if (reserve_yields()) return 0;
  const std::uint64_t needed = page_room_needed(growth_awaited_.largest());
  const Slabs::Usage slabs = contents_.file.slabs().usage();
  const std::uint64_t least = packed(slabs) + needed;
  if (!more_in_hand || log_short() || state_short() || contents_.trail.lacks_room()) return least;

  // The file cannot grow while its disk pauses. It keeps more for a busier backlog, and at least
  // reaches the size that rewriting would soon give it.
  const std::uint64_t for_a_pause = std::clamp(
      3 * contents_.backlog.growth(), excess(slabs.live + slabs.live / 3, least), 2 * slabs.live);
  const std::uint64_t admissible = as_stored(excess(backlog_limit, contents_.backlog.weight()));
  const std::uint64_t affordable = excess(free_for_pages_, needed + 2 * backlog_limit) / 4;
  return least + std::max(needed / 4, std::min({for_a_pause, admissible, affordable}));
}

std::uint64_t Space::wanted_page_file(std::uint64_t backlog_limit) const {
  return page_file_with(!short_after(page_room_needed(0) / 2), backlog_limit);
}

std::uint64_t Space::reserved_in_page_file(std::uint64_t backlog_limit) const {
  if (wants_room() || short_after(backlog_limit)) return 0;
  return excess(wanted_page_file(backlog_limit), packed(contents_.file.slabs().usage()) + margin_);
}

Admission Space::check_state(std::uint64_t bytes, Effect effect) {
  if (state_needed(effect) + bytes <= checkpoints_.room()) return Admission::granted;
  // A database that came to a full disk before it had this room must still be able to erase. The
  // last that it can get is for the checkpoints that follow drops.
  const bool at_the_last = journal_running_out() && segments_.last_is_empty();
  if (state_unreserved() && (effect == Effect::drops || (effect == Effect::erases && !at_the_last)))
    return Admission::granted;
  const bool tried = state_refused_.largest() >= bytes;
  state_refused_.note(bytes);
  return tried && state_full ? Admission::disk_full : Admission::later;
}

Admission Space::check_log(std::uint64_t bytes, Effect effect, std::uint64_t growth) {
  const std::uint64_t end = log_end_needed(bytes, effect);
  if (end <= segments_.writable_end()) return Admission::granted;
  const std::uint64_t lacking = round_up(excess(end, segments_.writable_end()), segments_.size());
  const bool can_grow = log_can_grow_by(excess(lacking, segments_.size()), 0);
  const bool can_gain = !can_grow && pages_can_give(lacking, growth);
  if (can_grow || can_gain) log_refused_.note(bytes);
  if (can_gain) {
    log_end_awaited_.note(end);
    growth_awaited_.note(growth);
  }
  if (!can_grow) note_log_lacks_room();
  // The files that were retired since the last survey are not yet counted as free.
  const bool can_recycle =
      std::min(log_.promised(), pinned_from_.load()) >= surveyed_log_begin_ + segments_.size() ||
      lacking <= segments_.spare_bytes();
  return !stuck && (can_grow || can_gain || can_recycle) ? Admission::later : Admission::disk_full;
}

bool Space::pages_can_give(std::uint64_t log_bytes, std::uint64_t growth) const {
  const Slabs& slabs = contents_.file.slabs();
  // If the pages' disk has that much free, the log is on another.
  const std::uint64_t free = excess(free_for_pages_, free_slab_bytes_);
  const std::uint64_t given = round_up(excess(log_bytes, free_for_log_), slabs.slab_bytes());
  const std::uint64_t kept =
      round_up(page_room_needed(std::max(growth, growth_awaited_.largest())), slabs.slab_bytes());
  return free < log_bytes && given > 0 && free + given + kept <= attainable() &&
         slabs.can_vacate_end(given);
}

bool Space::full() const {
  return stuck || trail_full || disk_.overwrites_lack_room() ||
         attainable() + kept_for_backups_ < margin_ + limits::page ||
         free_for_log_ + free_for_pages_ < room_wanted_ || (state_full && state_short());
}

void Space::survey(std::uint64_t expendable, const std::function<bool()>& alone) {
  const bool began_alone = alone();
  exact_survey_ = 0;
  const std::uint64_t log_free = disk_.free_bytes(Segments::folder);
  const std::uint64_t log_begin = segments_.begin();
  free_for_log_ = log_free + segments_.spare_bytes();
  surveyed_log_begin_ = log_begin;
  const std::uint64_t free = disk_.free_bytes(PageFile::folder);
  log_apart_ = std::max(free, log_free) - std::min(free, log_free) > segments_.size();
  const Slabs::Usage slabs = contents_.file.slabs().usage();
  free_slab_bytes_ = slabs.free;
  free_for_pages_ = round_down(free, contents_.file.slabs().slab_bytes()) + slabs.free;
  reclaimable_ = slabs.dead + expendable;
  const std::uint64_t most_for_log =
      segments_.writable_end() - log_begin + contents_.kept_log.bytes() + free_for_log_;
  const std::uint64_t current = excess(slabs.live, contents_.index.space_use().old_disk);
  most_for_log_ = most_for_log;
  most_for_log_and_pages_ = most_for_log + excess(slabs.file, current);
  const std::uint64_t whole =
      round_down(excess(log_.forced(), segments_.begin()), segments_.size());
  left_by_log_ = log_apart_ ? 0 : segments_.spare_bytes() + whole;
  // A backup's versions are packed only as the backlog is folded, and leave them
  // some time after it has ended.
  const std::uint64_t packed_bytes = contents_.index.packed().old_disk;
  const std::uint64_t left =
      left_by_backups_ + excess(packed_.exchange(packed_bytes), packed_bytes);
  left_by_backups_ = std::min(left, excess(slabs.file, slabs.live + slabs.dead + slabs.free));
  if (contents_.snapshots->can_expire_backup()) {
    kept_for_backups_ = packed_bytes + contents_.backlog.growth();
  } else {
    kept_for_backups_ = packed_bytes > 0 && contents_.snapshots->has_released() ? packed_bytes : 0;
  }
  // Erasing an empty object logs as much as it takes, and the log frames that. A chunk takes over
  // 2 KB, and logs 16 bytes. What is not yet folded counts, since a full disk may keep it so.
  const std::uint64_t held = slabs.live + contents_.backlog.growth();
  erase_reserve_ = std::max(std::min(held + held / 8, most_erase_reserve_),
                            std::min(held / 128, 2 * most_erase_reserve_));
  const std::uint64_t admitted = state_admitted_;
  state_offset_ = checkpoints_.whole_size() - admitted;
  exact_survey_ = began_alone && alone() ? ++surveys_ : 0;
}

void Space::note_follower(bool keeps_log) {
  follower_keeps_log_since_ =
      keeps_log ? std::min(follower_keeps_log_since_.load(), disk_.steady_now()) : never;
}

void Space::note_log_lacks_room() {
  log_lacked_.note(1);
  scarce = true;
}

bool Space::log_in_the_way() const {
  // The journal and its spare may lie on the log's disk, or be relocated there.
  const bool journal_lacks = state_full && !log_can_grow_by(2 * ample_state_room(), 0);
  return scarce && (!log_apart_ || log_lacked_.largest() > 0 || journal_lacks);
}

void Space::age_refusals() {
  for (RecentDemand* demand : {&log_refused_, &log_lacked_, &log_end_awaited_, &state_refused_,
                               &growth_refused_, &growth_awaited_, &futile_}) {
    demand->age();
  }
}

bool Space::has_room_for(std::uint64_t backlog) const {
  return log_can_grow_by(backlog, 0) && free_for_pages_ >= 2 * backlog + margin_;
}

bool Space::short_after(std::uint64_t bytes) const {
  const std::uint64_t needed = contents_.backlog.growth() + bytes;
  return !log_can_grow_by(bytes, contents_.backlog.growth()) || free_for_pages_ < needed + margin_;
}

bool Space::pages_short() const {
  return free_for_pages_ + reclaimable_ < margin_ + as_stored(growth_refused_.largest());
}

bool Space::log_can_grow_by(std::uint64_t log_bytes, std::uint64_t page_bytes) const {
  const std::uint64_t bytes = segments_.size() + log_bytes;
  const std::uint64_t margin =
      reserve_yields() ? Slabs::least_reserve * contents_.file.slabs().slab_bytes() : margin_;
  // What the pages' disk does not have, the log cannot take from them.
  const std::uint64_t for_pages = std::min(page_bytes + margin, free_for_pages_.load());
  return free_for_log_ >= bytes + excess(for_pages, free_slab_bytes_);
}

std::uint64_t Space::log_end_needed(std::uint64_t bytes, Effect effect) const {
  if (effect == Effect::drops) return least_log_end() + bytes;
  const std::uint64_t end = log_.promised() + bytes;
  if (effect == Effect::erases) return end + restart_reserve_;
  return std::max(end, segments_.begin() + segments_.size()) + restart_reserve_ + erase_reserve_;
}

std::uint64_t Space::log_room(Effect effect) const {
  const std::uint64_t kept =
      restart_reserve_ + (effect == Effect::grows ? erase_reserve_.load() : 0);
  if (log_end_needed(0, effect) > segments_.writable_end()) return 0;
  return excess(segments_.writable_end(), log_.promised() + kept);
}

// An eighth of the reserve is for what was on its way at the last survey, and for restarts.
std::uint64_t Space::state_needed(Effect effect) const {
  const std::uint64_t offset = state_offset_;
  const std::uint64_t whole = offset + state_admitted_;
  if (effect == Effect::grows) return whole + state_reserve_;
  return whole + state_reserve_ / (effect == Effect::erases ? 4 : 8);
}

std::uint64_t Space::wanted_state_room() const {
  const std::uint64_t needed = state_needed(Effect::grows) + state_refused_.largest();
  const bool ample = checkpoints_.room() >= needed + state_in_hand(needed) / 2;
  return ample ? checkpoints_.room() : ample_state_room();
}

std::uint64_t Space::ample_state_room() const {
  const std::uint64_t needed = state_needed(Effect::grows) + state_refused_.largest();
  return round_up(needed + state_in_hand(needed));
}

// The files cannot grow while a checkpoint waits for the pages' disk, so a busy store keeps more.
std::uint64_t Space::state_in_hand(std::uint64_t needed) const {
  return needed / 8 + std::max(state_reserve_ / 2, contents_.backlog.weight() / 64);
}

bool Space::state_short() const {
  return checkpoints_.room() < state_needed(Effect::grows) + state_refused_.largest();
}

bool Space::state_unreserved() const {
  return checkpoints_.room() <
         std::max<std::uint64_t>(state_reserve_, state_offset_ + state_admitted_);
}

bool Space::journal_running_out() const {
  return state_full && state_unreserved() && state_starved() &&
         checkpoints_.room_for_changes() < segments_.size() / 8;
}

bool Space::erasing_short() const {
  return log_room(Effect::erases) < std::max(erase_reserve_ / 2, segments_.size() / 4);
}

bool Space::log_short() const {
  return log_room(Effect::grows) == 0 || erasing_short() ||
         log_end_awaited_.largest() > segments_.writable_end();
}

// It is of no use while erasing has no log or no journal, and nothing is left to fold.
bool Space::reserve_yields() const {
  if (journal_running_out()) return true;
  if (contents_.backlog.weight() > 0) return false;
  if (trail_stops_erasing()) return true;
  const std::uint64_t log_once_reused = segments_.writable_end() + segments_.spare_bytes();
  return log_once_reused <
             segments_.begin() + segments_.size() + restart_reserve_ + erase_reserve_ / 2 ||
         (state_full && checkpoints_.room() < state_needed(Effect::erases) + state_bytes({}));
}

std::optional<std::size_t> Space::slabs_to_keep() const {
  const bool log_waits = log_short() && !log_may_grow();
  if (!log_waits && !(state_full && state_short()) && !contents_.trail.lacks_room())
    return std::nullopt;
  if (reserve_yields()) return Slabs::least_reserve;
  const std::uint64_t slab = contents_.file.slabs().slab_bytes();
  return round_up(page_room_needed(growth_awaited_.largest()), slab) / slab;
}

// A busier log is longer, and keeps more in hand.
std::uint64_t Space::wanted_spare() const {
  return std::clamp(contents_.backlog.weight() / 4, segments_.size() / 4,
                    most_spare_segments * segments_.size());
}

std::uint64_t Space::wanted_log_end() const {
  return log_end_needed(log_refused_.largest() + wanted_spare(), Effect::grows) + segments_.size();
}

bool Space::log_nearly_full() const {
  return log_room(Effect::grows) < log_refused_.largest() + wanted_spare() / 2;
}

}  // namespace strake::storage
