#include "store/pages/slabs.hpp"

#include <algorithm>

#include "base/check.hpp"
#include "store/disk/frame.hpp"

namespace strake::storage {
namespace {

// Compaction holds the slabs in use to this multiple of the peak of live bytes, plus `slack_slabs`.
constexpr double space_target = 1.3;
constexpr std::uint64_t slack_slabs = 4;
// The file grows freely up to this multiple of the most that has been live.
constexpr double space_limit = 1.4;
// Of the room that the file has anyway, this share stays free, for slabs that await a checkpoint.
constexpr double reserve_kept_free = 1.0 / 8;
constexpr int slabs_per_shrink = 8;
constexpr std::uint64_t listed_page_bytes = 1024;

}  // namespace

Slabs::Slabs(std::uint64_t slab_bytes, std::uint64_t file_bytes, std::size_t most_listed)
    : slab_bytes_(slab_bytes), most_listed_(most_listed), slabs_(file_bytes / slab_bytes) {}

// Calls `change(slab, bytes)` for what the image counts for in each of its slabs.
template <class Change>
void Slabs::for_each_share(Location location, Change change) {
  const auto first = static_cast<Index>(location.offset() / slab_bytes_);
  if (location.size() <= slab_bytes_) return change(first, location.size());
  for (Index slab = first; slab * slab_bytes_ < location.end(); ++slab) change(slab, slab_bytes_);
}

void Slabs::restore(Location location) {
  mutex_.assume_held();  // No other thread has it yet, and this runs for every page.
  for_each_share(location, [&](Index slab, std::uint64_t bytes) STRAKE_REQUIRES(mutex_) {
    slabs_[slab].live += bytes;
    live_bytes_ += bytes;
    if (location.size() > slab_bytes_) slabs_[slab].state = State::immovable;
  });
}

void Slabs::finish_restoring() {
  const MutexLock lock(mutex_);
  for (Index index = 0; index < slabs_.size(); ++index) {
    Slab& slab = slabs_[index];
    slab.filled = std::max<std::uint64_t>(slab_bytes_, slab.live);
    if (slab.live == 0) free_.insert(free_.end(), index);
    if (slab.live != 0 && slab.state == State::free) slab.state = State::closed;
  }
  note_live_bytes();
  bound_ = std::max(bound_, in_use(0));
}

void Slabs::note_live_bytes() {
  peak_ = std::max<double>(peak_, live_bytes_);
  bound_ = std::max(bound_, live_bytes_ * space_limit);
}

double Slabs::in_use(std::uint64_t ignored_slabs) const {
  return excess(slabs_.size() - free_.size(), ignored_slabs) * slab_bytes_;
}

std::optional<Slabs::Room> Slabs::borrow(Stream stream, std::uint64_t size, Index spare) {
  const MutexLock lock(mutex_);
  if (free_.size() < spare) return std::nullopt;
  auto& open = open_[static_cast<std::size_t>(stream)];
  while (size <= slab_bytes_ && !open.empty()) {
    const Room room = open.back();
    open.pop_back();
    if (room.used + size <= slab_bytes_) return room;
    close(room);
  }
  const auto count = static_cast<Index>(round_up(size, slab_bytes_) / slab_bytes_);
  const auto first = free_run(count);
  if (!first || free_.size() < count + spare) return std::nullopt;
  for (Index slab = *first; slab < *first + count; ++slab) {
    free_.erase(slab);
    slabs_[slab] = {.state = State::open};
  }
  if (listed_.size() < most_listed_) listed_.try_emplace(*first);
  return Room{*first, count};
}

// The lowest, so that the end of the file drains.
std::optional<Slabs::Index> Slabs::free_run(Index count) const {
  Index first = 0;
  Index end = 0;
  for (const Index slab : free_) {
    if (slab != end) first = slab;
    end = slab + 1;
    if (end - first == count) return first;
  }
  return std::nullopt;
}

void Slabs::fill(const Room& room, std::uint64_t live, std::span<const PageId> pages) {
  const MutexLock lock(mutex_);
  if (const auto list = listed_.find(room.first); list != listed_.end()) {
    list->second.insert(list->second.end(), pages.begin(), pages.end());
    // Tiny pages would make for a long list.
    if (list->second.size() > slab_bytes_ / listed_page_bytes) listed_.erase(list);
  }
  const std::uint64_t share = room.count > 1 ? slab_bytes_ : live;
  for (Slab& slab : std::span(slabs_).subspan(room.first, room.count)) {
    slab.live += share;
    slab.filled += share;
    slab.last_write = ++writes_;
    live_bytes_ += share;
  }
  note_live_bytes();
}

void Slabs::give_back(Stream stream, const Room& room) {
  const MutexLock lock(mutex_);
  if (room.count > 1 || room.used == slab_bytes_) {
    close(room);
  } else {
    open_[static_cast<std::size_t>(stream)].push_back(room);
  }
}

void Slabs::close(const Room& room) {
  for (Index slab = room.first; slab < room.first + room.count; ++slab) {
    slabs_[slab].state = room.count > 1 ? State::immovable : State::closed;
    bury_if_empty(slab);
  }
  ++released_since_ranking_;
}

void Slabs::retain(Location location) {
  const MutexLock lock(mutex_);
  for_each_share(location, [&](Index slab, std::uint64_t bytes) STRAKE_REQUIRES(mutex_) {
    check(slabs_[slab].live >= bytes, "only an image that is in use is retained");
    slabs_[slab].live += bytes;
    slabs_[slab].filled += bytes;
    live_bytes_ += bytes;
  });
}

void Slabs::release(Location location) {
  if (location.size() == 0) return;
  const MutexLock lock(mutex_);
  for_each_share(location, [&](Index slab, std::uint64_t bytes) STRAKE_REQUIRES(mutex_) {
    check(slabs_[slab].live >= bytes, "an image is released once");
    slabs_[slab].live -= bytes;
    live_bytes_ -= bytes;
    bury_if_empty(slab);
  });
  ++released_since_ranking_;
}

void Slabs::expect_loss(Location location, std::uint64_t bytes) {
  const MutexLock lock(mutex_);
  const std::uint64_t index = location.offset() / slab_bytes_;
  if (index >= slabs_.size()) return;  // The image has moved, and the file has shrunk.
  Slab& slab = slabs_[index];
  slab.expected_loss = std::min<std::uint64_t>(slab.expected_loss + bytes, slab.live);
}

void Slabs::bury_if_empty(Index slab) {
  if (slabs_[slab].live != 0 || slabs_[slab].state == State::open) return;
  slabs_[slab].state = State::dead;
  newly_dead_.push_back(slab);
  ++dead_slabs_;
  listed_.erase(slab);
  if (compacting_ == slab) compacting_.reset();
}

std::vector<Slabs::Index> Slabs::take_dead() {
  const MutexLock lock(mutex_);
  return std::exchange(newly_dead_, {});
}

void Slabs::free(const std::vector<Index>& dead) {
  const MutexLock lock(mutex_);
  for (const Index slab : dead) {
    check(slabs_[slab].live == 0, "a slab is freed only after its last image");
    slabs_[slab] = {};
  }
  free_.insert(dead.begin(), dead.end());
  dead_slabs_ -= dead.size();
}

bool Slabs::begin_growing() {
  const MutexLock lock(mutex_);
  if (!shrinking_) ++growing_;
  return !shrinking_;
}

void Slabs::end_growing(std::uint64_t file_bytes) {
  const MutexLock lock(mutex_);
  while (slabs_.size() < file_bytes / slab_bytes_) {
    free_.insert(free_.end(), static_cast<Index>(slabs_.size()));
    slabs_.emplace_back();
  }
  --growing_;
}

void Slabs::keep_at_most(std::optional<std::size_t> free_slabs) {
  const MutexLock lock(mutex_);
  most_kept_ = free_slabs;
}

void Slabs::note_reserved(std::uint64_t bytes) {
  const MutexLock lock(mutex_);
  reserved_ = bytes;
  bound_ =
      std::max(bound_, std::min<double>(packed(live_bytes_) + bytes, slabs_.size() * slab_bytes_));
}

double Slabs::aim() const {
  const double had_anyway = std::min(packed(static_cast<std::uint64_t>(peak_)) + reserved_, bound_);
  return std::max(peak_ * space_target, had_anyway - reserved_ * reserve_kept_free);
}

bool Slabs::can_vacate_end(std::uint64_t bytes) const {
  const MutexLock lock(mutex_);
  const std::size_t count = round_up(bytes, slab_bytes_) / slab_bytes_;
  return count <= slabs_.size() &&
         std::ranges::none_of(std::span(slabs_).last(count), [](const Slab& slab) {
           return slab.state == State::set_aside || slab.state == State::immovable;
         });
}

bool Slabs::has_surplus() const {
  return free_.size() > slabs_.size() / 4 + 2 * slack_slabs ||
         (most_kept_ && free_.size() > *most_kept_);
}

std::optional<std::uint64_t> Slabs::begin_shrinking(std::uint64_t least_file_bytes) {
  const MutexLock lock(mutex_);
  if (growing_ > 0 || shrinking_) return std::nullopt;
  for (int left = slabs_per_shrink; left > 0 && has_surplus() && slabs_.back().state == State::free;
       --left) {
    if ((slabs_.size() - 1) * slab_bytes_ < least_file_bytes) break;
    slabs_.pop_back();
    free_.erase(static_cast<Index>(slabs_.size()));
    shrinking_ = true;
    bound_ = std::min<double>(bound_, slabs_.size() * slab_bytes_);
    peak_ = std::min(peak_, bound_ / space_limit);
    note_live_bytes();
  }
  return shrinking_ ? std::optional(slabs_.size() * slab_bytes_) : std::nullopt;
}

void Slabs::end_shrinking() {
  const MutexLock lock(mutex_);
  shrinking_ = false;
}

// Moving its images must gain space, even if they pack no better than they did before.
bool Slabs::worth_compacting(Index index) const {
  if (index >= slabs_.size() || slabs_[index].state != State::closed) return false;
  const Slab& slab = slabs_[index];
  return slab.live <= slab_bytes_ / 4 || slab.live <= slab.filled / 5 * 4;
}

void Slabs::rank_victims() {
  released_since_ranking_ = 0;
  for (Index slab = 0; slab < slabs_.size(); ++slab) {
    if (worth_compacting(slab)) victims_.push_back(slab);
  }
  // One pass over a large file serves many picks.
  const auto count = std::min(std::ssize(victims_), std::ssize(slabs_) / 1024 + 1);
  std::ranges::partial_sort(victims_, victims_.begin() + count, {},
                            [&](Index slab) STRAKE_REQUIRES(mutex_) { return slabs_[slab].live; });
  victims_.resize(count);
  std::ranges::reverse(victims_);
}

bool Slabs::overgrown() const {
  const MutexLock lock(mutex_);
  return in_use(slack_slabs) > bound_;
}

std::uint64_t Slabs::bound() const {
  const MutexLock lock(mutex_);
  return static_cast<std::uint64_t>(bound_);
}

void Slabs::forget_peak(double share) {
  const MutexLock lock(mutex_);
  peak_ -= (peak_ - live_bytes_) * share;
}

std::optional<Slabs::Index> Slabs::pick_victim(bool eager) {
  const MutexLock lock(mutex_);
  if (const auto last = most_kept_ ? pick_from_end() : std::nullopt) return compacting_ = last;
  if (eager || in_use(dead_slabs_ + slack_slabs) > aim()) {
    while (!victims_.empty() && !worth_compacting(victims_.back())) victims_.pop_back();
    if (victims_.empty() && released_since_ranking_ > 0) rank_victims();
    if (!victims_.empty()) return compacting_ = victims_.back();
  }
  return compacting_ = pick_from_end();
}

std::optional<Slabs::Index> Slabs::pick_any_victim(std::uint64_t least_loss) {
  const MutexLock lock(mutex_);
  compacting_.reset();
  for (Index index = 0; const Slab& slab : slabs_) {
    const std::uint64_t loss = slab.filled - slab.live + slab.expected_loss;
    if (slab.state == State::closed && loss > least_loss) {
      least_loss = loss;
      compacting_ = index;
    }
    ++index;
  }
  return compacting_;
}

std::optional<Slabs::Index> Slabs::pick_set_aside() {
  const MutexLock lock(mutex_);
  for (std::size_t left = slabs_.size(); left > 0; --left) {
    last_retried_ = static_cast<Index>((last_retried_ + 1) % slabs_.size());
    if (slabs_[last_retried_].state == State::set_aside) return last_retried_;
  }
  return std::nullopt;
}

// Images at the end of a file that has slabs to give up keep it from shrinking.
std::optional<Slabs::Index> Slabs::pick_from_end() {
  std::size_t boundary = slabs_.size() * 3 / 4;
  if (free_.size() <= slabs_.size() / 3 + 2 * slack_slabs) {
    if (!most_kept_ || free_.size() <= *most_kept_) return std::nullopt;
    boundary = slabs_.size() - std::min<std::size_t>(free_.size() - *most_kept_, slabs_per_shrink);
  }
  for (auto& rooms : open_) {
    std::erase_if(rooms, [&](const Room& room) STRAKE_REQUIRES(mutex_) {
      if (room.first >= boundary) close(room);
      return room.first >= boundary;
    });
  }
  for (auto slab = static_cast<Index>(slabs_.size()); slab-- > boundary;) {
    if (slabs_[slab].state == State::closed) return slab;
  }
  return std::nullopt;
}

std::optional<std::vector<PageId>> Slabs::pages_in(Index slab) const {
  const MutexLock lock(mutex_);
  const auto list = listed_.find(slab);
  return list == listed_.end() ? std::nullopt : std::optional(list->second);
}

void Slabs::finish_compacting() {
  const MutexLock lock(mutex_);
  if (compacting_) slabs_[*compacting_].state = State::set_aside;
}

std::optional<Slabs::Index> Slabs::next_in_use(Index from) const {
  const MutexLock lock(mutex_);
  while (from < slabs_.size() && slabs_[from].live == 0) ++from;
  return from < slabs_.size() ? std::optional(from) : std::nullopt;
}

std::map<Slabs::Index, std::uint64_t> Slabs::last_writes() const {
  std::map<Index, std::uint64_t> writes;
  const MutexLock lock(mutex_);
  for (Index index = 0; const Slab& slab : slabs_) {
    if (slab.state != State::free) writes.emplace_hint(writes.end(), index, slab.last_write);
    ++index;
  }
  return writes;
}

Slabs::Usage Slabs::usage() const {
  const MutexLock lock(mutex_);
  return {live_bytes_, dead_slabs_ * slab_bytes_, free_.size() * slab_bytes_,
          slabs_.size() * slab_bytes_};
}

}  // namespace strake::storage
