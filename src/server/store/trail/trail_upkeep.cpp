// How a Trail saves, trims and indexes its volumes.
#include "base/probe.hpp"
#include "store/trail/trail.hpp"

namespace strake::trail {
namespace {

constexpr auto trail_retry_period = std::chrono::seconds(1);
// A machine that boots with a wrong clock has this long to put it right.
constexpr auto clock_settling_time = std::chrono::hours(1);
constexpr auto least_clock_step = std::chrono::minutes(1);

// In seconds, since a limit may be too long for nanoseconds.
std::chrono::seconds time_between(WallTime earlier, WallTime later) {
  return std::chrono::floor<std::chrono::seconds>(later - earlier);
}

bool needs_saving(const Volume& volume) {
  return !volume.unsaved.empty() ||
         (volume.name.number == 0 && volume.name.kind != VolumeName::Kind::entries);
}

}  // namespace

bool Trail::save() {
  MutexLock lock(mutex_);
  end_block();
  std::vector<Volume> waiting;
  std::ranges::copy_if(volumes_, std::back_inserter(waiting), needs_saving);
  lock.unlock();
  // In order, since a start makes only what follows the last file.
  lacks_room_ = !std::ranges::all_of(waiting, [this](const Volume& it) { return save(it); });
  if (!lacks_room_) return true;
  shortage_.free = disk_.free_bytes(trail_folder);
  shortage_.retry_at = disk_.steady_now() + trail_retry_period;
  return false;
}

double Trail::backlog() const {
  const MutexLock lock(mutex_);
  return static_cast<double>(unsaved_bytes()) / options_.most_unsaved_bytes;
}

bool Trail::has_unsaved() const {
  const MutexLock lock(mutex_);
  return !filling_.empty() || std::ranges::any_of(volumes_, needs_saving);
}

bool Trail::save(const Volume& volume) {
  VolumeName name = volume.name;
  BlockNumber saved = volume.saved;
  std::unique_ptr<File> file = name.number != 0 ? disk_.open(name.text()) : nullptr;
  const bool is_new = !file;
  if (is_new) {
    if (name.number != 0) {  // Its file has been removed, so what is left becomes a new volume.
      name.after = volume.unsaved.front().after;
      name.id = disk_.random();
      saved = 0;
    }
    const MutexLock lock(mutex_);
    name.number = ++last_number_;
  }
  // Room is taken ahead, so that the entries in memory can be saved when the disk fills.
  const std::uint64_t size = (saved + volume.unsaved.size()) * block_size;
  if (is_new) file = storage::create_reserved(disk_, name.text(), size);
  if (!file || !file->reserve(size)) {
    shortage_.lacked = storage::excess(size, file ? file->size() : 0);
    return false;
  }
  const std::uint64_t ample =
      storage::round_up(size, options_.write_bytes) + 2 * options_.write_bytes;
  if (size > 0 && storage::excess(ample, file->size()) < disk_.free_bytes(trail_folder)) {
    std::ignore = file->reserve(ample);
  }
  write_blocks(*file, name, saved, volume.unsaved);
  if (is_new) disk_.force_folder(trail_folder);

  const MutexLock lock(mutex_);
  Volume* own = find(volume.name.id);
  if (own == nullptr || own->unsaved.size() < volume.unsaved.size()) {  // It has begun afresh.
    if (is_new) unneeded_.push_back(name.text());
    return true;
  }
  if (name.id != volume.name.id) discard(std::exchange(*own, Volume{name, 0, own->unsaved}));
  own->name = name;
  own->saved = saved + static_cast<BlockNumber>(volume.unsaved.size());
  own->unsaved.erase(own->unsaved.begin(), own->unsaved.begin() + std::ssize(volume.unsaved));
  may_need_indexing_ = true;
  return true;
}

Progress Trail::save_if_due() {
  if (lacks_room_) {
    // Each try ends a block, so none is made that must fail.
    const std::uint64_t free = disk_.free_bytes(trail_folder);
    const bool is_worth_trying = free > shortage_.free || disk_.steady_now() >= shortage_.retry_at;
    if (has_unsaved() && (free < shortage_.lacked || !is_worth_trying)) return Progress::none;
  } else {
    const MutexLock lock(mutex_);
    const bool lacks_file = volumes_.back().name.number == 0 && !is_last_unused();
    if (!lacks_file && unsaved_bytes() < options_.write_bytes) return Progress::none;
  }
  return save() ? Progress::some : Progress::none;
}

std::optional<WallTime> Trail::settled_time() {
  const WallTime now = disk_.now();
  const Time steady = disk_.steady_now();
  if (!last_clock_step_) last_clock_step_.emplace(now, steady);
  auto& [wall_then, steady_then] = *last_clock_step_;
  const Duration passed = steady - steady_then;
  if (std::chrono::abs(now - wall_then - passed) > least_clock_step + passed / 1000) {
    last_clock_step_.emplace(now, steady);
    return std::nullopt;
  }
  return passed >= clock_settling_time ? std::optional(now) : std::nullopt;
}

// A restore, or a higher limit, may have left a volume that is most of the trail. That stays until
// newer entries can take its place.
bool Trail::is_oldest_in_excess() const {
  const Volume& oldest = volumes_.front();
  std::uint64_t own = std::uint64_t{oldest.saved} * block_size;
  for (const auto& index : oldest.indexes) own += index->bytes();
  const std::uint64_t all = bytes();
  const std::uint64_t usual = options_.bytes / TrailOptions::least_volumes;
  return all > options_.bytes && all - own >= options_.bytes - 3 * usual;
}

// Its entries are older than any later volume. But a date that is before its own, or still to come,
// is from a wrong clock. One that is only a little early cannot be told, and gains it nothing.
bool Trail::is_oldest_expired(WallTime now) const {
  const WallTime own = volumes_.front().name.begun;
  const bool is_dated = own <= now;
  if (is_dated && time_between(own, now) - options_.age_per_volume() <= options_.age) return false;
  const auto later =
      std::ranges::find_if(volumes_.begin() + 1, volumes_.end(), [&](const Volume& volume) {
        return volume.name.begun <= now && (!is_dated || volume.name.begun >= own);
      });
  return later != volumes_.end() && time_between(later->name.begun, now) > options_.age;
}

Progress Trail::trim() {
  const WallTime now = disk_.now();
  const std::optional<WallTime> settled = settled_time();
  MutexLock lock(mutex_);
  // Entries go by whole volumes, so none may span much of the age.
  const Volume& last = volumes_.back();
  if (last.saved > 0 &&
      std::chrono::abs(time_between(last.name.begun, now)) > options_.age_per_volume()) {
    begin_volume(Kind::entries, last.name.history, newest_);
  }
  while (volumes_.size() > 1 && (options_.keep_none() || is_oldest_in_excess() ||
                                 (settled && is_oldest_expired(*settled)))) {
    probe<"trail trimmed">();
    discard(volumes_.front());
    volumes_.erase(volumes_.begin());
  }
  if (unneeded_.empty()) return Progress::none;
  // Freeing much at once stalls a disk that discards.
  const std::string file = unneeded_.front();
  const auto name = VolumeName::parse(file);
  const VolumeName& first = volumes_.front().name;
  const bool is_trimmed = name && (name->history != first.history || name->after < first.after);
  lock.unlock();
  if (disk_.open(file)) disk_.remove(file);
  // A power cut must not bring it back once a later one has gone, which would look like damage.
  if (is_trimmed) disk_.force_folder(trail_folder);
  lock.lock();
  unneeded_.erase(unneeded_.begin());
  return Progress::some;
}

Progress Trail::index_some() {
  if (merger_) {
    if (merger_->step()) return Progress::some;
    probe<"trail's indexes merged">();
    adopt(merger_->finish());
    merger_.reset();
    return Progress::some;
  }
  const Time now = disk_.steady_now();
  if (now < retry_index_at_ || !may_need_indexing_.exchange(false)) return Progress::none;
  {
    const MutexLock lock(mutex_);
    for (Volume& volume : volumes_) {
      const auto damaged = std::ranges::find_if(
          volume.indexes, [](const auto& index) { return index->damaged.load(); });
      for (auto lost = damaged; lost != volume.indexes.end(); ++lost)
        unneeded_.push_back((*lost)->name().text());
      volume.indexes.erase(damaged, volume.indexes.end());
    }
    // A new index might take the name of one that is yet to be removed.
    if (!unneeded_.empty()) {
      may_need_indexing_ = true;
      return Progress::none;
    }
  }
  const Shelf present = shelf();
  for (std::size_t place = present.volumes.size(); place-- > 0;) {
    if (!index(present, place)) continue;
    may_need_indexing_ = true;
    return Progress::some;
  }
  return Progress::none;
}

bool Trail::index(const Shelf& shelf, std::size_t place) {
  const Volume& volume = shelf.volumes[place];
  const bool complete = place + 1 < shelf.volumes.size() && volume.unsaved.empty();
  const Stretch end = std::min(volume.indexed() + options_.stretches_per_index,
                               complete ? volume.stretches() : volume.saved / stretch_blocks);
  const bool extends =
      complete ? end > volume.indexed() : end == volume.indexed() + options_.stretches_per_index;
  if (!extends && (!complete || volume.indexes.size() < 2)) return false;
  if (complete) give_back_room(volume);
  if (extends) {
    const BuiltIndex built = build_index(disk_, volume, shelf.limit(place), end);
    if (built.gap) note_gap(volume.name.history, *built.gap);
    adopt(built.index);
  } else {
    merger_.emplace(disk_, volume.indexes);
  }
  return true;
}

void Trail::give_back_room(const Volume& volume) {
  const std::uint64_t size = std::uint64_t{volume.saved} * block_size;
  if (const auto file = disk_.open(volume.name.text()); file && file->size() > size)
    file->truncate(size);
}

void Trail::adopt(const std::shared_ptr<Index>& index) {
  if (!index) {
    retry_index_at_ = disk_.steady_now() + 10 * trail_retry_period;
    return;
  }
  const MutexLock lock(mutex_);
  Volume* volume = find(index->name().volume);
  if (volume == nullptr) return unneeded_.push_back(index->name().text());
  if (index->name().first == 0) {
    for (const auto& merged : std::exchange(volume->indexes, {}))
      unneeded_.push_back(merged->name().text());
  }
  volume->indexes.push_back(index);
}

}  // namespace strake::trail
