#include "store/space.hpp"

#include "model/limits.hpp"

namespace strake::storage {
namespace {

constexpr std::uint64_t most_spare_segments = 32;

}  // namespace

Space::Space(Disk& disk, const Identity& identity, const Contents& contents,
             const Segments& segments, const LogWriter& log)
    : disk_(disk),
      contents_(contents),
      segments_(segments),
      log_(log),
      restart_reserve_(identity.segment_bytes / 2) {}

Admission Space::check(std::uint64_t log_bytes, std::uint64_t growth) {
  const Admission pages = check_pages(growth);
  const Admission admission =
      pages == Admission::granted ? check_log(log_bytes + LogWriter::room_for(0)) : pages;
  if (admission == Admission::disk_full) {
    room_wanted_ = free_for_log_ + free_for_pages_ + margin_;
  } else if (admission == Admission::granted && growth > 0 && room_wanted_ != 0) {
    room_wanted_ = 0;
  }
  return admission;
}

Admission Space::check_small_record() {
  const std::uint64_t room = LogWriter::room_for(0);
  const bool fits = log_.promised() + room + restart_reserve_ / 2 <= segments_.writable_end();
  return fits ? Admission::granted : check_log(room);
}

Admission Space::check_pages(std::uint64_t growth) {
  // Erasing needs no room, and is how a user makes some.
  if (growth == 0) return Admission::granted;
  const std::uint64_t promised =
      contents_.page_limit.admitted_growth() + contents_.backlog.growth();
  const std::uint64_t room = free_for_pages_;
  if (promised + growth + margin_ <= room) return Admission::granted;
  scarce = true;
  const bool hopeless = stuck || growth + margin_ > room + reclaimable_;
  return hopeless ? Admission::disk_full : Admission::later;
}

Admission Space::check_log(std::uint64_t bytes) {
  const std::uint64_t room = log_room();
  if (bytes <= room) {
    if (bytes >= largest_refused_) largest_refused_ = 0;
    return Admission::granted;
  }
  const bool can_grow =
      log_can_grow_by(round_up(bytes - room, segments_.size()) - segments_.size());
  largest_refused_ = can_grow ? std::max(largest_refused_.load(), bytes) : 0;
  if (!can_grow) scarce = true;
  const bool can_recycle = log_.promised() >= segments_.begin() + segments_.size();
  return !stuck && (can_grow || can_recycle) ? Admission::later : Admission::disk_full;
}

bool Space::full() const {
  return stuck || free_for_pages_ + reclaimable_ < margin_ + limits::page ||
         free_for_log_ + free_for_pages_ < room_wanted_;
}

void Space::survey(const Root& root, std::uint64_t expendable) {
  margin_ = 8 * root.identity.slab_bytes + 2 * root.journal_bytes;
  free_for_log_ = disk_.free_bytes(Segments::folder) + segments_.spare_bytes();
  const std::uint64_t free = disk_.free_bytes(PageFile::folder);
  const Slabs::Usage slabs = contents_.file.slabs().usage();
  free_for_pages_ = free + slabs.free;
  reclaimable_ = slabs.dead + expendable;
}

bool Space::has_room_for(std::uint64_t backlog) const {
  return log_can_grow_by(backlog) && free_for_pages_ >= 2 * backlog + margin_;
}

bool Space::short_after(std::uint64_t bytes) const {
  const std::uint64_t needed = contents_.backlog.growth() + bytes;
  return !log_can_grow_by(needed) || free_for_pages_ < needed + margin_;
}

// By a segment, with `bytes` to spare.
bool Space::log_can_grow_by(std::uint64_t bytes) const {
  return free_for_log_ >= segments_.size() + bytes + margin_;
}

std::uint64_t Space::log_room() const {
  return excess(segments_.writable_end(), log_.promised() + restart_reserve_);
}

// A busier log is longer, and keeps more in hand.
std::uint64_t Space::wanted_spare() const {
  return std::clamp(contents_.backlog.weight() / 4, segments_.size() / 4,
                    most_spare_segments * segments_.size());
}

std::uint64_t Space::wanted_log_end() const {
  return log_.promised() + largest_refused_ + wanted_spare() + restart_reserve_ + segments_.size();
}

bool Space::log_nearly_full() const { return log_room() < largest_refused_ + wanted_spare() / 2; }

}  // namespace strake::storage
