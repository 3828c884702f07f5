#include "store/pages/chain.hpp"

#include <bit>

#include "model/limits.hpp"

namespace strake::storage {
namespace {

// Rewriting an object counts as growth until the page is measured. Measuring after this much
// keeps the bound far from the limit.
constexpr std::uint64_t most_unmeasured_growth = limits::spilled_page / 16;
// An old version that has left the cache takes a read for each change since its stored image.
constexpr std::size_t most_unfolded_changes = 256;

// A reader may have to apply these.
constexpr std::size_t most_held_changes = 16;
// Between two folds of a page.
constexpr std::size_t usual_changes = 4;

// What an allocator with four size classes to a doubling sets aside for a Buffer.
std::uint64_t allocated_size(const Buffer& buffer) {
  const std::uint64_t size = Buffer::capacity_for(buffer.size()) + Buffer::overhead;
  return round_up(size, std::bit_floor(size) / 4);
}

// The first item that is later than `commit`.
template <class Items>
auto first_after(Items& items, CommitNumber commit) {
  if (items.empty() || items.back().commit <= commit) return items.end();
  return std::partition_point(items.begin(), items.end(),
                              [=](const auto& item) { return item.commit <= commit; });
}

// The last item that is not, or null.
template <class Items>
auto* last_up_to(Items& items, CommitNumber commit) {
  const auto later = first_after(items, commit);
  return later == items.begin() ? nullptr : &*std::prev(later);
}

template <class Items>
auto* exactly(Items& items, CommitNumber commit) {
  auto* item = last_up_to(items, commit);
  return item != nullptr && item->commit == commit ? item : nullptr;
}

template <class Items>
void shrink_if_mostly_empty(Items& items) {
  if (items.capacity() > (2 * items.size()) + 8) items.shrink_to_fit();
}

}  // namespace

Chain::Chain(CommitNumber commit, Location location)
    : newest_(commit), base_(commit), size_(location.size()), stored_{{commit, location}} {}

const Chain::Cached* Chain::current() const {
  return cached_.empty() || cached_.back().commit < base_ ? nullptr : &cached_.back();
}

// The backlog counts the unfolded changes, so appending alters little here.
Footprint Chain::footprint() const {
  if (idle()) return {};
  const std::uint64_t current_bytes = current() != nullptr ? current()->bytes : 0;
  Footprint sum{.dirty = copied_bytes_ + (pinned() ? current_bytes : 0),
                .old_cached = cached_bytes_ - current_bytes};
  sum.old_memory = 2 * sizeof(Change) * (old_changes_ + stored_.size() - 1);
  sum.old_disk = old_disk_;
  if (sum.dirty > 0) sum.dirty += sizeof(Chain);
  sum.memory = sizeof(Chain) + copied_bytes_ + cached_bytes_ + sum.old_memory;
  return sum;
}

bool Chain::overdue() const {
  return growth_ > most_unmeasured_growth ||
         changes_.size() - old_changes_ >= most_unfolded_changes;
}

bool Chain::crowded() const {
  return growth_ > most_unmeasured_growth / 2 || held_.size() >= most_held_changes;
}

std::optional<CommitNumber> Chain::as_of(CommitNumber commit) const {
  if (commit >= newest_) return newest_;
  const Stored* image = last_up_to(stored_, commit);
  if (image == nullptr) return std::nullopt;
  const Change* change = last_up_to(changes_, commit);
  return std::max(image->commit, change != nullptr ? change->commit : 0);
}

Recipe Chain::recipe(PageId id, CommitNumber version, bool touch) const {
  const Stored& image = *last_up_to(stored_, version);
  Recipe recipe{.id = id, .commit = version, .stored = image.commit == version};
  CommitNumber start = image.commit;
  if (const Cached* cached = last_up_to(cached_, version); cached && cached->commit >= start) {
    if (touch) cached->entry->touch();
    recipe.start = cached->entry->image;
    start = cached->commit;
  } else if (image.location.size() == 0) {
    recipe.start = Image{id, start};
  } else {
    recipe.source = {id, start, image.location};
  }
  if (start == version) return recipe;
  for (const Change& change :
       std::span(first_after(changes_, start), first_after(changes_, version))) {
    const Held* held = exactly(held_, change.commit);
    recipe.deltas.push_back({change.commit, change.place, held ? held->redo : Buffer()});
  }
  return recipe;
}

ObjectSet Chain::changed_between(CommitNumber since, CommitNumber version) const {
  const CommitNumber stored = last_up_to(stored_, version)->commit;
  // The held redo tells of the newest changes, and any later image's stamps of the rest.
  ObjectSet changed;
  CommitNumber rest = stored;
  for (auto change = first_after(changes_, version); change != changes_.begin();) {
    if ((--change)->commit <= stored) break;
    const Held* held = exactly(held_, change->commit);
    if (held == nullptr || change->commit <= since || exactly(cached_, change->commit)) {
      rest = change->commit;
      break;
    }
    changed.add(serials_in(held->redo.bytes()));
  }
  if (rest <= since) return changed;
  const auto later = first_after(cached_, rest - 1);
  if (later == cached_.end()) return ObjectSet::all();
  changed.add(later->entry->image.stamps.later_than(since, later->commit));
  return changed;
}

void Chain::append(Delta delta, std::size_t growth) {
  newest_ = delta.commit;
  if (changes_.empty()) changes_.reserve(usual_changes);
  changes_.push_back({delta.commit, delta.place});
  if (!delta.only_in_log()) held_.push_back({delta.commit, std::move(delta.redo)});
  growth_ += growth + 1;
}

void Chain::note_size(const Image& image) {
  if (image.commit != newest()) return;
  size_ = image.page.size();
  growth_ = 0;
}

void Chain::cache(const Image& image) {
  note_size(image);
  if (!image.page.whole() || image.commit == 0 || as_of(image.commit) != image.commit) return;
  if (exactly(cached_, image.commit) != nullptr) return;
  const std::uint64_t bytes = sizeof(CachedImage) + allocated_size(image.page.encoded()) +
                              allocated_size(image.stamps.encoded());
  cached_.insert(first_after(cached_, image.commit),
                 Cached{image.commit, bytes, std::make_unique<CachedImage>(image)});
  cached_bytes_ += bytes;
}

void Chain::store(const Image& image, Location location, KeptLog& log, Leavings& left) {
  note_size(image);
  if (Stored* same = exactly(stored_, image.commit)) {
    left.locations.push_back(std::exchange(same->location, location));
  } else if (exactly(changes_, image.commit) == nullptr) {
    left.locations.push_back(location);
  } else {
    if (image.commit > base().commit) {
      drop_redo(image.commit);
      for (const Change& change :
           std::span(first_after(changes_, base().commit), first_after(changes_, image.commit))) {
        log.keep(change.place);
      }
    }
    stored_.insert(first_after(stored_, image.commit), {image.commit, location});
  }
  sum_up_stored();
}

void Chain::sum_up_stored() {
  base_ = base().commit;
  old_changes_ = first_after(changes_, base_) - changes_.begin();
  old_disk_ = 0;
  for (const Stored& old : stored().first(stored_.size() - 1)) old_disk_ += old.location.size();
}

std::optional<Recipe> Chain::next_to_absorb(PageId id, CommitNumber built,
                                            const LiveStates& live) const {
  if (current() == nullptr && base().location.size() > 0) return std::nullopt;
  for (auto held = first_after(held_, built); held != held_.end(); ++held) {
    if (held->commit > live.newest()) break;
    const auto next = first_after(changes_, held->commit);
    const bool seen = next == changes_.end() || live.last_to_see(held->commit, next->commit);
    if (!seen || exactly(cached_, held->commit) != nullptr) continue;
    if (Recipe found = recipe(id, held->commit, false); found.in_memory()) return found;
  }
  return std::nullopt;
}

void Chain::absorb(const LiveStates& live, Leavings& left) {
  const CommitNumber through = live.newest();
  if (const Cached* image = current()) {
    absorbed_ = std::max(absorbed_, std::min(image->commit, through));
    drop_redo(absorbed_);
  }
  for (auto held = first_after(held_, through); held != held_.begin();) {
    if ((--held)->copied) break;
    *held = {held->commit, Buffer::copy(held->redo.bytes()), true};
    copied_bytes_ += allocated_size(held->redo);
  }
  prune_cached(live, left);
}

void Chain::drop_redo(CommitNumber through) {
  const auto end = first_after(held_, through);
  for (auto held = held_.begin(); held != end; ++held) {
    LogPlace& place = exactly(changes_, held->commit)->place;
    place = LogPlace::of(place.address, held->redo.bytes());
    if (held->copied) copied_bytes_ -= allocated_size(held->redo);
  }
  held_.erase(held_.begin(), end);
  shrink_if_mostly_empty(held_);
}

template <class Drop>
void Chain::drop_cached_if(Leavings& left, Drop drop) {
  auto kept = cached_.begin();
  for (auto next = kept; next != cached_.end();) {
    Cached& cached = *next++;
    if (drop(cached, next != cached_.end() ? next->commit : base_)) {
      cached_bytes_ -= cached.bytes;
      left.images.push_back(std::move(cached.entry));
    } else {
      std::swap(*kept++, cached);
    }
  }
  cached_.erase(kept, cached_.end());
  shrink_if_mostly_empty(cached_);
}

void Chain::prune(const LiveStates& live, Leavings& left) {
  if (stored_.size() > 1) prune_stored(live, left);
  prune_cached(live, left);
}

void Chain::replace_keepers(Keepers& old, Keepers keepers, Leavings& left) {
  std::ranges::sort(keepers);
  keepers.erase(std::ranges::unique(keepers).begin(), keepers.end());
  std::ranges::copy_if(keepers, std::back_inserter(left.keepers), [&](CommitNumber keeper) {
    return !std::ranges::binary_search(stored_keepers_, keeper) &&
           !std::ranges::binary_search(cached_keepers_, keeper);
  });
  old = std::move(keepers);
}

void Chain::prune_cached(const LiveStates& live, Leavings& left) {
  Keepers keepers;
  drop_cached_if(left, [&](const Cached& cached, CommitNumber until) {
    if (&cached == current()) return false;
    const auto last = live.last_to_see(cached.commit, until);
    if (last) keepers.push_back(std::min(*last, live.newest()));
    return !last;
  });
  replace_keepers(cached_keepers_, std::move(keepers), left);
}

void Chain::prune_stored(const LiveStates& live, Leavings& left) {
  Keepers keepers;
  CommitNumber until = base().commit;
  for (auto image = std::prev(stored_.end()); image != stored_.begin();) {
    const auto [commit, location] = *--image;
    const auto last = live.last_to_see(commit, until);
    const auto first_unseen = first_after(changes_, last.value_or(commit));
    const auto end = first_after(changes_, std::exchange(until, commit));
    for (const Change& change : std::span(first_unseen, end)) left.places.push_back(change.place);
    changes_.erase(first_unseen, end);
    if (last) {
      keepers.push_back(std::min(*last, live.newest()));
    } else {
      left.locations.push_back(location);
      image = stored_.erase(image);
    }
  }
  shrink_if_mostly_empty(changes_);
  sum_up_stored();
  replace_keepers(stored_keepers_, std::move(keepers), left);
}

void Chain::evict(bool current_too, Leavings& left) {
  drop_cached_if(left, [&](const Cached& cached, CommitNumber /*until*/) {
    if (&cached == current() && (!current_too || pinned())) return false;
    return !cached.entry->touched.exchange(false, std::memory_order_relaxed);
  });
}

}  // namespace strake::storage
