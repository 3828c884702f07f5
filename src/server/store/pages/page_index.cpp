#include "store/pages/page_index.hpp"

#include "model/limits.hpp"

namespace strake::storage {
namespace {

constexpr PageId pages_per_sweep = 32;
static_assert(extent_pages % pages_per_sweep == 0);

}  // namespace

Chain* PageIndex::chain_of(PageId id) const {
  Cells* cells = table_.cells(id);
  return cells != nullptr ? cells->chains.of(id).get() : nullptr;
}

template <class Look>
auto PageIndex::inspect(PageId id, Look look) {
  const Latched held(shard_of(id).latch);
  const Chain* chain = chain_of(id);
  return chain != nullptr ? look(*chain) : look(Chain(head(id).newest, table_.location(id)));
}

template <class Look>
auto PageIndex::inspect_as_of(PageId id, CommitNumber as_of, Look look) {
  return inspect(id, [&](const Chain& chain) {
    const auto kept = kept_.instead_of(id, chain, as_of);
    return kept ? look(Chain(kept->commit, kept->location)) : look(chain);
  });
}

template <class Edit>
void PageIndex::change(PageId id, Edit edit) {
  Leavings left;
  {
    const Latched held(shard_of(id).latch);
    std::unique_ptr<Chain> fresh;
    if (!chain_of(id)) fresh = std::make_unique<Chain>(head(id).newest, table_.location(id));
    Chain& chain = fresh ? *fresh : *chain_of(id);
    const Footprint before = chain.footprint();
    edit(chain, left);
    if (!left.locations.empty()) kept_.hold_back(id, left);
    count(before, chain.footprint());
    if (chain.newest() != 0) {
      table_.set_head(id, PageTable::Head::of(chain.newest(), chain.dirty(), chain.size_bound()));
    }
    if (!fresh || !fresh->idle()) publish(id, std::move(fresh));
  }
  give_back(id, left);
}

// Takes in a chain that is `fresh`, shows readers its newest image, and drops it once it is idle.
void PageIndex::publish(PageId id, std::unique_ptr<Chain> fresh) {
  Cells* cells = table_.cells(id);
  if (cells == nullptr) {
    const Latched held(cells_latch_);
    cells = (cells_[extent_of(id)] = std::make_unique<Cells>()).get();
    table_.set_cells(id, cells);
    totals_.memory += sizeof(Cells);
    ++extents_in_memory_;
  }
  auto& chain = cells->chains.of(id);
  if (fresh) {
    chain = std::move(fresh);
    ++cells->chain_count;
  }
  auto& [image, bytes] = cells->newest.of(id);
  if (const CachedImage* newest = chain->newest_image(); image != newest) {
    if (newest) bytes.store(newest->image.page.encoded().data(), std::memory_order_relaxed);
    image = newest;
  }
  using enum Cells::Cached;
  const auto cached = chain->caches_old() ? old : (chain->caches() ? current : nothing);
  cells->cached.of(id).store(cached, std::memory_order_relaxed);
  if (!chain->idle()) return;

  chain.reset();
  if (--cells->chain_count > 0) return;
  table_.set_cells(id, nullptr);
  totals_.memory -= sizeof(Cells);
  --extents_in_memory_;
  const Latched held(cells_latch_);
  reclaimer_.retire(std::move(cells_.extract(extent_of(id)).mapped()));
}

void PageIndex::count(const Footprint& before, const Footprint& after) {
  const auto add = [&](std::atomic<std::uint64_t>& total, std::uint64_t Footprint::* part) {
    if (after.*part != before.*part) total += after.*part - before.*part;
  };
  add(totals_.memory, &Footprint::memory);
  add(totals_.dirty, &Footprint::dirty);
  add(totals_.old_cached, &Footprint::old_cached);
  add(totals_.old_memory, &Footprint::old_memory);
  add(totals_.old_disk, &Footprint::old_disk);
}

Footprint PageIndex::footprint() const {
  return {totals_.memory, totals_.dirty, totals_.old_cached, totals_.old_memory, totals_.old_disk};
}

void PageIndex::give_back(PageId id, Leavings& left) {
  for (const Location location : left.locations) slabs_.release(location);
  for (const LogPlace& place : left.places) log_.release(place);
  for (auto& image : left.images) reclaimer_.retire(std::move(image));
  for (const CommitNumber keeper : left.keepers) snapshots_.keep(keeper, id);
}

void PageIndex::warm(std::span<const PageId> ids) {
  for (const PageId id : ids) {
    table_.warm_head(id);
    warm_one(shard_of(id).latch);
  }
  {
    const Reclaimer::Reading reading(reclaimer_);
    for (const PageId id : ids) {
      if (Cells* cells = table_.cells(id)) {
        warm_one(cells->newest.of(id));
        warm_one(cells->chains.of(id));
        warm_one(cells->cached.of(id));
      }
    }
  }
  for (const PageId id : ids) {
    const Latched held(shard_of(id).latch);
    if (const Chain* chain = chain_of(id)) warm_one(*chain);
  }
  for (const PageId id : ids) {
    const Latched held(shard_of(id).latch);
    if (const Chain* chain = chain_of(id)) chain->warm();
  }
}

void PageIndex::warm_image(PageId id) {
  const Latched held(shard_of(id).latch);
  if (const Chain* chain = chain_of(id)) chain->warm_image();
}

bool PageIndex::append(PageId id, Delta delta, std::size_t growth) {
  if (delta.commit <= head(id).newest) return false;
  bool crowded = false;
  change(id, [&](Chain& chain, Leavings&) {
    chain.append(std::move(delta), growth);
    crowded = chain.crowded();
  });
  return crowded;
}

CommitNumber PageIndex::version(PageId id, CommitNumber as_of) {
  if (const CommitNumber newest = head(id).newest; newest <= as_of) return newest;
  return inspect_as_of(id, as_of,
                       [&](const Chain& chain) { return chain.as_of(as_of).value_or(0); });
}

ObjectSet PageIndex::changed_between(PageId id, CommitNumber since, CommitNumber until) {
  if (head(id).newest <= since || until <= since) return {};
  if (const Reader reader(*this); const CachedImage* cached = reader.current(id, until)) {
    return cached->image.changed_since(since);
  }
  return inspect_as_of(id, until, [&](const Chain& chain) {
    const auto version = chain.as_of(until);
    return version ? chain.changed_between(since, *version) : ObjectSet::all();
  });
}

std::optional<std::uint64_t> PageIndex::measured_size(PageId id) {
  return inspect(id, [](const Chain& chain) {
    return chain.measured() ? std::optional(chain.size_bound()) : std::nullopt;
  });
}

std::optional<Recipe> PageIndex::recipe(PageId id, CommitNumber as_of, bool touch) {
  return inspect_as_of(id, as_of, [&](const Chain& chain) {
    const auto version = chain.as_of(as_of);
    return version ? std::optional(chain.recipe(id, *version, touch)) : std::nullopt;
  });
}

KeptImages::Versions PageIndex::stored(PageId id) {
  return inspect(id, [&](const Chain& chain) {
    KeptImages::Versions images = kept_.of(id);
    for (const Chain::Stored& image : chain.stored()) {
      if (std::ranges::count(images, image.commit, &Chain::Stored::commit) == 0)
        images.push_back(image);
    }
    return images;
  });
}

std::vector<ImageAddress> PageIndex::stored_in(Slabs::Index slab, std::span<const PageId> ids) {
  std::vector<ImageAddress> addresses;
  for (const PageId id : ids) {
    for (const auto [commit, at] : stored(id)) {
      if (at.size() > 0 && at.offset() / slabs_.slab_bytes() == slab) {
        addresses.push_back({id, commit, at});
      }
    }
  }
  return addresses;
}

bool PageIndex::holds(const ImageAddress& address) {
  return std::ranges::any_of(stored(address.id), [&](const Chain::Stored& image) {
    return image.commit == address.commit && image.location == address.location;
  });
}

ImageAddress PageIndex::base(PageId id) {
  return inspect(id, [&](const Chain& chain) {
    return ImageAddress{id, chain.base().commit, chain.base().location};
  });
}

bool PageIndex::damaged(PageId id) {
  if (damaged_count_ == 0) return false;
  Shard& shard = shard_of(id);
  const Latched held(shard.latch);
  return shard.damaged.contains(id);
}

std::vector<PageId> PageIndex::damaged_pages() {
  std::vector<PageId> pages;
  for (Shard& shard : shards_) {
    const Latched held(shard.latch);
    pages.insert(pages.end(), shard.damaged.begin(), shard.damaged.end());
  }
  sort_unique(pages);
  return pages;
}

void PageIndex::note_damage(const ImageAddress& address, bool damaged) {
  if (!damaged && damaged_count_ == 0) return;
  Shard& shard = shard_of(address.id);
  const Latched held(shard.latch);
  const bool still_there = row(shard, address.id).commit == address.commit &&
                           table_.location(address.id) == address.location;
  if (still_there) list_damage(shard, address.id, damaged);
}

bool PageIndex::set_damaged(Shard& shard, PageId id, bool damaged) {
  if (!(damaged ? shard.damaged.insert(id).second : shard.damaged.erase(id) > 0)) return false;
  damaged ? ++damaged_count_ : --damaged_count_;
  return true;
}

void PageIndex::list_damage(Shard& shard, PageId id, bool damaged) {
  if (!set_damaged(shard, id, damaged)) return;
  shard.changed.push_back(id);
  ++damage_changes_;
}

bool PageIndex::remember(const Image& image) {
  bool holds_copies = false;
  change(image.id, [&](Chain& chain, Leavings&) {
    chain.cache(image);
    holds_copies = chain.holds_copies();
  });
  return holds_copies;
}

PageIndex::Absorbing PageIndex::absorb(PageId id, const Image* built, const LiveStates& live) {
  Absorbing step;
  change(id, [&](Chain& chain, Leavings& left) {
    if (built != nullptr) chain.cache(*built);
    step.next = chain.next_to_absorb(id, built != nullptr ? built->commit : 0, live);
    if (step.next) return;
    chain.absorb(live, left);
    step.overdue = chain.overdue();
  });
  return step;
}

// The row is listed as changed before the image that it named is released, so the checkpoint that
// frees the image's slab also publishes the row.
void PageIndex::place(const Image& image, Location location, bool cache, const LiveStates& live) {
  Shard& shard = shard_of(image.id);  // The analysis cannot see that change() holds its latch.
  change(image.id,
         [&](Chain& chain, Leavings& left) STRAKE_THREAD_SAFETY(no_thread_safety_analysis) {
           const Chain::Stored former = chain.base();
           chain.store(image, location, log_, left);
           kept_.on_stored(image.id, chain, former, {image.commit, location}, left);
           if (chain.base().commit == image.commit) {
             table_.set_location(image.id, location);
             shard.changed.push_back(image.id);
             list_damage(shard, image.id, !image.page.whole());
           }
           if (cache) chain.cache(image);
           chain.prune(live, left);
         });
}

void PageIndex::prune(PageId id, const LiveStates& live) {
  change(id, [&](Chain& chain, Leavings& left) {
    kept_.prune(id, chain, left);
    chain.prune(live, left);
  });
}

SmallVector<PageId, 32> PageIndex::sweep(bool current_too) {
  SmallVector<PageId, pages_per_sweep> pages;
  const Latched held(cells_latch_);
  if (cells_.empty()) return pages;
  auto found = cells_.lower_bound(extent_of(hand_));
  if (found == cells_.end()) found = cells_.begin();
  if (found->first != extent_of(hand_)) hand_ = found->first * extent_pages;
  for (PageId passed = 0; passed < pages_per_sweep; ++passed, ++hand_) {
    const auto least = current_too ? Cells::Cached::current : Cells::Cached::old;
    if (found->second->cached.of(hand_) >= least) pages.push_back(hand_);
  }
  return pages;
}

void PageIndex::trim(Trim how) {
  // An image survives the hand's first turn. After the second, what is left is pinned or in use.
  constexpr std::uint64_t most_sweeps = 1024;
  const std::uint64_t two_turns = 2 * extents_in_memory_ * (extent_pages / pages_per_sweep);
  const std::uint64_t allowance = allowance_;
  // The last few images that could go are not worth the search.
  const std::uint64_t kept = totals_.dirty + totals_.old_memory + cell_bytes() + (allowance / 32);
  const std::uint64_t aim = std::max(allowance - (how == Trim::ahead ? allowance / 128 : 0), kept);
  for (auto sweeps = std::min(two_turns, most_sweeps); sweeps > 0 && totals_.memory > aim;
       --sweeps) {
    const bool current_too = totals_.old_cached <= allowance / 32;
    const auto pages = sweep(current_too);
    warm({pages.data(), pages.size()});
    for (const PageId id : pages) {
      change(id, [&](Chain& chain, Leavings& left) { chain.evict(current_too, left); });
    }
  }
  reclaimer_.collect();
}

std::vector<PageId> PageIndex::take_changed() {
  std::vector<PageId> changed;
  for (Shard& shard : shards_) {
    const Latched held(shard.latch);
    changed.insert(changed.end(), shard.changed.begin(), shard.changed.end());
    shard.changed.clear();
  }
  return changed;
}

std::vector<ExtentIndex> PageIndex::written_extents() const {
  std::vector<ExtentIndex> extents;
  table_.for_each_extent([&](ExtentIndex extent) { extents.push_back(extent); });
  return extents;
}

PageRow PageIndex::row(Shard& shard, PageId id) const {
  const auto known = head(id);
  return {known.dirty ? chain_of(id)->base().commit : CommitNumber{known.newest},
          table_.location(id).bits() | (shard.damaged.contains(id) ? PageRow::damaged : 0)};
}

void PageIndex::copy_rows(PageId first, std::span<PageRow> rows) {
  Shard& shard = shard_of(first);
  const Latched held(shard.latch);
  for (PageRow& copy : rows) copy = row(shard, first++);
}

void PageIndex::restore(PageId id, PageRow row) {
  if (row.commit == 0) return;
  if (const bool damaged = (row.location & PageRow::damaged) != 0; damaged || damaged_count_ > 0) {
    Shard& shard = shard_of(id);
    const Latched held(shard.latch);
    set_damaged(shard, id, damaged);
  }
  const Location location(row.location & ~PageRow::damaged);
  table_.set_head(id, PageTable::Head::of(row.commit, false, location.size()));
  table_.set_location(id, location);
}

}  // namespace strake::storage
