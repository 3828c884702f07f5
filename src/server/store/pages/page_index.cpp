#include "store/pages/page_index.hpp"

#include <numeric>

#include "base/containers.hpp"
#include "base/probe.hpp"

namespace strake::storage {
namespace {

void adjust(std::atomic<std::uint64_t>& total, std::uint64_t before, std::uint64_t after) {
  if (before != after) total += after - before;
}

// Calls `each(image, until)` for a page's kept images. No revision from `until` on sees that image.
template <class Each>
void for_each_span(const std::vector<KeptImage>& images, CommitNumber base, Each each) {
  for (std::size_t i = 0; i < images.size(); ++i) {
    each(images[i], i + 1 < images.size() ? images[i + 1].commit : base);
  }
}

Recipe recipe_of(const KeptImage& image) {
  const Chain alone(image.commit, Location(image.location));
  return alone.recipe(image.page, alone.base(), Use::no);
}

}  // namespace

// Locks a page and lends its chain, which it makes if need be. Afterwards it brings the page
// table and the totals into line with the chain.
class PageIndex::Access {
 public:
  Access(PageIndex& index, PageId id)
      : index_(index), id_(id), shard_(index.shard_of(id)), lock_(shard_.mutex) {
    chain_ = shard_.chains.find(id);
    if (chain_ == shard_.chains.end()) {
      const PageTable& table = index.table_;
      chain_ = shard_.chains.emplace(id, Chain(table.head(id).newest, table.location(id))).first;
    }
    before_ = chain().space_use();
    unstored_before_ = chain().unstored_size();
    packed_before_ = {shard_.packed_versions.memory_bytes(),
                      shard_.packed_versions.take(id, chain())};
  }
  Access(const Access&) = delete;
  Access& operator=(const Access&) = delete;

  ~Access() {
    shard_.mutex.assume_held();
    shard_.unstored_bytes += chain().unstored_size() - unstored_before_;
    const SpaceUse packed = pack();
    const auto& [old_memory, old_disk] = chain().space_use();
    adjust(index_.old_memory_, before_.old_memory + packed_before_.old_memory,
           old_memory + packed.old_memory);
    adjust(index_.old_disk_, before_.old_disk + packed_before_.old_disk,
           old_disk + packed.old_disk);
    adjust(index_.packed_memory_, packed_before_.old_memory, packed.old_memory);
    adjust(index_.packed_disk_, packed_before_.old_disk, packed.old_disk);
    if (const CommitNumber newest = chain().newest().commit; newest != 0) {
      index_.table_.set_head(id_,
                             PageTable::Head::of(newest, chain().dirty(), chain().size_bound()));
    }
    if (chain().idle()) shard_.chains.erase(chain_);
    if (cache_grew_) index_.trim(shard_);

    lock_.unlock();
    index_.reclaimer_.collect_if_due();
    for (const std::uint64_t place : unkept_) index_.slabs_.release(Location(place));
    for (const Version& version : dropped_) {
      index_.slabs_.release(version.own_location());
      if (version.change.only_in_log()) index_.log_.release(version.change.place);
    }
  }

  [[nodiscard]] Chain& chain() const { return chain_->second; }

  // While a stalled reader keeps evicted images in memory, no others may take their room.
  void cache(Version& version, const Page& page) {
    shard_.mutex.assume_held();
    if (version.cached || !page.whole() || index_.reclaimer_.overdue_bytes() > 0) return;
    if (chain().cache(version, shard_.cache, id_, page)) index_.live_.rebase(chain(), version);
    cache_grew_ = true;
  }

  // Has a live page follow the version that has just been appended.
  void advance_live() {
    LivePages& live = index_.live_;
    const LivePage* former = chain().live.page.get();
    const std::size_t memory = former->memory_bytes();
    live.advance(chain());
    const LivePage* page = chain().live.page.get();
    if (page == nullptr) return;
    cache_grew_ = page->memory_bytes() != memory;
    const auto commit = page->wanted_image();
    if (!commit) return;
    Version& version = *chain().exactly(*commit);
    if (page->was_read()) cache(version, page->view(*commit)->build());
    live.rebase(chain(), version);
  }

  [[nodiscard]] const LivePage* make_live() {
    if (chain().live.page) {
      index_.live_.list(chain());
      return chain().live.page.get();
    }
    if (!chain().in_memory()) return nullptr;
    // A page that began empty has no image, and needs one to be counted and evicted with.
    if (chain().newest_image() == nullptr) cache(*chain().exactly(chain().base().commit), Page());
    Version* image = chain().newest_image();
    if (image == nullptr || !index_.live_.revive(id_, chain(), *image)) return nullptr;
    cache_grew_ = true;
    return chain().live.page.get();
  }

  void prune() {
    dropped_ = chain().prune(id_, index_.snapshots_);
    index_.damage_.drop_old_versions(id_, chain().up_to_base().front().commit);
  }

  // Holds on to a place, which a remnant of the version at `commit` rests on.
  void keep_under_remnant(CommitNumber commit, Location location, const std::string& cause) {
    if (const CommitNumber base = chain().base().commit; commit < base) {
      index_.damage_.keep_for_old_versions(id_, location, base);
    } else {
      index_.damage_.add({id_, location.bits(), cause});
    }
  }

  // The row is listed as changed before the image that it named is released, so the checkpoint
  // that frees the image's slab also publishes the row.
  void publish_base() {
    shard_.mutex.assume_held();
    index_.table_.set_location(id_, chain().base().location);
    shard_.changed.push_back(id_);
  }

  [[nodiscard]] std::optional<KeptImage> kept(CommitNumber commit) const {
    shard_.mutex.assume_held();
    auto image = shard_.kept.as_of(id_, commit);
    return image && image->commit == commit ? std::move(image) : std::nullopt;
  }

  // Where the version is stored, be it only for a revision.
  [[nodiscard]] std::optional<Location> location_of(CommitNumber commit) const {
    if (const Version* version = chain().exactly(commit)) return version->location;
    const auto image = kept(commit);
    return image ? std::optional(Location(image->location)) : std::nullopt;
  }

  // Whether a revision sees a version between the base and the one that `commit` made.
  [[nodiscard]] bool would_skip_revision(CommitNumber commit) const {
    return chain().dirty() && index_.revisions_.sees(chain().unfolded().front().commit, commit);
  }

  // The base is about to give way to the version that `commit` made.
  void keep_base_if_seen(CommitNumber commit) {
    shard_.mutex.assume_held();
    Version& base = *chain().exactly(chain().base().commit);
    if (base.commit == 0 || !index_.revisions_.sees(base.commit, commit)) return;
    probe<"image kept for a revision">();
    KeptImage image{id_, base.commit, base.location.bits(), index_.damage_.locations(id_)};
    if (!image.beneath.empty()) index_.damage_.add_kept({id_, base.commit}, commit);
    for (const std::uint64_t place : image.beneath) index_.slabs_.retain(Location(place));
    base.kept = true;
    index_.kept_disk_ += base.location.size();
    shard_.kept.put(std::move(image));
  }

  // A kept image has been stored anew. Returns where it was.
  Location move_kept(KeptImage image, Location to, bool whole, std::span<const Location> layers) {
    shard_.mutex.assume_held();
    probe<"revision's image moved">();
    const Location from(std::exchange(image.location, to.bits()));
    index_.kept_disk_ += to.size() - from.size();
    if (whole) {
      unkept_ = std::exchange(image.beneath, {});
      index_.damage_.remove_kept({id_, image.commit});
    }
    for (const Location layer : layers) {
      index_.slabs_.retain(layer);
      image.beneath.push_back(layer.bits());
    }
    shard_.kept.put(std::move(image));
    shard_.changed.push_back(id_);
    return from;
  }

  // The image has failed to read. So compaction may store a remnant for it, which rests on its
  // place.
  void keep_beneath(KeptImage image, const std::string& cause) {
    shard_.mutex.assume_held();
    for_each_span(shard_.kept.of(id_), chain().base().commit,
                  [&](const KeptImage& other, CommitNumber until) {
                    if (other.commit == image.commit)
                      index_.damage_.add_kept({id_, image.commit}, until);
                  });
    index_.damage_.confirm_kept({id_, image.commit}, cause);
    if (std::ranges::count(image.beneath, image.location) > 0) return;
    index_.slabs_.retain(Location(image.location));
    image.beneath.push_back(image.location);
    shard_.kept.put(std::move(image));
    shard_.changed.push_back(id_);
  }

  void prune_kept() {
    shard_.mutex.assume_held();
    for_each_span(shard_.kept.of(id_), chain().base().commit,
                  [&](const KeptImage& image, CommitNumber until) {
                    shard_.mutex.assume_held();
                    if (index_.revisions_.sees(image.commit, until)) return;
                    probe<"revision's image released">();
                    shard_.kept.erase(image);
                    index_.damage_.remove_kept({id_, image.commit});
                    shard_.changed.push_back(id_);
                    index_.kept_disk_ -= Location(image.location).size();
                    unkept_.insert(unkept_.end(), image.beneath.begin(), image.beneath.end());
                    if (Version* version = chain().exactly(image.commit)) {
                      chain().take_over(*version);
                    } else {
                      unkept_.push_back(image.location);
                    }
                  });
  }

 private:
  // Returns the memory of the shard's packed versions, and the disk of this page's versions there.
  SpaceUse pack() {
    shard_.mutex.assume_held();
    std::uint64_t disk = 0;
    if (chain().up_to_base().size() > 1 && index_.snapshots_.has_backups()) {
      for (const Version& version : chain().take_kept_by(index_.snapshots_.backups())) {
        shard_.packed_versions.put(id_, version);
        disk += version.own_location().size();
      }
    }
    shard_.packed_versions.tidy(id_);
    return {shard_.packed_versions.memory_bytes(), disk};
  }

  PageIndex& index_;
  PageId id_;
  Shard& shard_;
  MutexLock lock_;
  decltype(Shard::chains)::iterator chain_;
  SpaceUse before_;
  SpaceUse packed_before_;
  std::uint64_t unstored_before_;
  std::vector<Version> dropped_;
  std::vector<std::uint64_t> unkept_;  // Places to release.
  bool cache_grew_ = false;
};

// Lends the chains of a few pages at once. Taking a mutex waits for all earlier memory misses, so
// it takes all the mutexes first. It waits for none while it holds another, and so may stop short.
class PageIndex::Glance {
 public:
  Glance(PageIndex& index, std::span<const PageId> ids) STRAKE_UNCHECKED : index_(index) {
    std::size_t count = 0;
    for (const PageId id : ids) {
      Mutex& mutex = index.shard_of(id).mutex;
      if (held_ == 0) {
        mutex.lock();
      } else if ((held_ & bit_of(id)) == 0 && !mutex.try_lock()) {
        break;
      }
      held_ |= bit_of(id);
      ++count;
    }
    for (const PageId id : ids.first(count)) {
      const Chain* chain = chains.emplace_back(find_in(index.shard_of(id).chains, id));
      if (chain != nullptr) warm_one(*chain);
    }
  }
  Glance(const Glance&) = delete;
  Glance& operator=(const Glance&) = delete;
  ~Glance() STRAKE_UNCHECKED {
    for (; held_ != 0; held_ &= held_ - 1) index_.shards_[std::countr_zero(held_)].mutex.unlock();
  }

  SmallVector<const Chain*, warmed_together> chains;  // Of the first pages. Null if one has none.

 private:
  static_assert(shard_count <= 64);
  [[nodiscard]] static std::uint64_t bit_of(PageId id) {
    return std::uint64_t{1} << shard_number(id);
  }

  PageIndex& index_;
  std::uint64_t held_ = 0;
};

PageIndex::PageIndex(std::uint64_t memory_bytes, Snapshots& snapshots, Slabs& slabs, KeptLog& log,
                     Reclaimer& reclaimer)
    : budget_(memory_bytes),
      snapshots_(snapshots),
      slabs_(slabs),
      log_(log),
      reclaimer_(reclaimer),
      live_(memory_bytes, reclaimer) {}

void PageIndex::warm_for_append(std::span<const PageRedo* const> changes) {
  SmallVector<PageId, warmed_together> ids;
  for (const PageRedo* change : changes) {
    ids.push_back(change->page);
    table_.warm_head(change->page);
    live_.table().warm_place(change->page);
  }
  const Glance glance(*this, {ids.data(), ids.size()});
  for (const Chain* chain : glance.chains) {
    if (chain != nullptr) chain->warm_end();
  }
  for (auto change = changes.begin(); const Chain* chain : glance.chains) {
    const Serial serial = (*change++)->objects.ranges().front().first;
    if (chain != nullptr) chain->warm_for_edit(serial);
  }
}

bool PageIndex::append(const PageRedo& redo, CommitNumber commit, Change change) {
  const PageId id = redo.page;
  const CommitNumber newest = head(id).newest;
  if (commit <= newest) return false;
  revisions_.note_change(id, newest, commit, left_by_change(id));
  Access access(*this, id);
  const bool build = access.chain().append(commit, std::move(change), redo);
  if (access.chain().live.page) access.advance_live();
  return build && !access.chain().live.page;
}

std::uint64_t PageIndex::left_by_change(PageId id) const {
  if (revisions_.empty() || id == revision_orders) return 0;
  const PageTable::Head known = head(id);
  return revisions_.sees_head(known.newest) ? known.size_bound() : 0;
}

// Both have only versions that the page really had, so the later of their answers is right.
std::optional<KeptImage> PageIndex::kept_instead_of(Chain& chain, PageId id, CommitNumber as_of) {
  shard_of(id).mutex.assume_held();  // Whoever has a chain holds it.
  if (as_of >= chain.base().commit) return std::nullopt;
  const Version* version = chain.as_of(as_of);
  if (auto image = shard_of(id).kept.as_of(id, as_of)) {
    return version == nullptr || version->commit < image->commit ? std::move(image) : std::nullopt;
  }
  const bool unwritten = version == nullptr && revisions_.oldest_from(as_of) == as_of;
  return unwritten ? std::optional(KeptImage{id}) : std::nullopt;
}

CommitNumber PageIndex::version(PageId id, CommitNumber as_of) {
  if (const CommitNumber newest = head(id).newest; newest <= as_of) return newest;
  const Reclaimer::Guard guard(reclaimer_);
  if (const LivePage* live = find_live(id); live != nullptr && live->image_commit() <= as_of) {
    return live->version(as_of);
  }
  const Access access(*this, id);
  if (const auto kept = kept_instead_of(access.chain(), id, as_of)) return kept->commit;
  const Version* version = access.chain().as_of(as_of);
  return version ? version->commit : std::numeric_limits<CommitNumber>::max();
}

std::optional<ObjectSet> PageIndex::changed_between(PageId id, CommitNumber after,
                                                    CommitNumber through) {
  const auto known = head(id);
  if (known.newest <= after) return ObjectSet();
  const Reclaimer::Guard guard(reclaimer_);
  if (const LivePage* live = find_live(id)) {
    auto changed = live->changed_between(after, through);
    if (changed || after < live->folded()) return changed;
  }
  if (!known.dirty) return std::nullopt;
  Shard& shard = shard_of(id);
  const MutexLock lock(shard.mutex);
  const Chain* chain = find_in(shard.chains, id);
  return chain != nullptr ? chain->changed_between(after, through) : std::nullopt;
}

// Most changes have been folded along with an earlier one. This tells that of most with no mutex,
// which matters since every commit waits for a cleaner that loses its CPU while it holds one.
std::vector<PageChange> PageIndex::perhaps_unfolded(std::span<const PageChange> changes) const {
  std::vector<PageChange> left;
  while (!changes.empty()) {
    const auto some = changes.first(std::min(changes.size(), warmed_together));
    changes = changes.subspan(some.size());
    SmallVector<PageId, warmed_together> ids;
    for (const PageChange& change : some) ids.push_back(change.page);
    warm_live({ids.data(), ids.size()});
    const Reclaimer::Guard guard(reclaimer_);
    for (const PageChange& change : some) {
      const LivePage* live = find_live(change.page);
      if (head(change.page).dirty && (live == nullptr || live->folded() < change.commit)) {
        left.push_back(change);
      }
    }
  }
  return left;
}

std::vector<PageId> PageIndex::unfolded_among(std::span<const PageChange> all) {
  const std::vector<PageChange> left = perhaps_unfolded(all);
  std::span changes(left);
  std::vector<PageId> pages;
  while (!changes.empty()) {
    const auto some = changes.first(std::min(changes.size(), warmed_together));
    SmallVector<PageId, warmed_together> ids;
    for (const PageChange& change : some) ids.push_back(change.page);
    const Glance glance(*this, {ids.data(), ids.size()});
    changes = changes.subspan(glance.chains.size());
    for (const Chain* chain : glance.chains) {
      if (chain != nullptr) warm_one(chain->base().commit);
    }
    for (auto change = some.begin(); const Chain* chain : glance.chains) {
      const auto [page, commit] = *change++;
      if (chain == nullptr || chain->base().commit >= commit) continue;
      pages.push_back(page);
      chain->warm_versions();
      chain->warm_images();
    }
  }
  sort_unique(pages);
  return pages;
}

ImageAddress PageIndex::base_address(PageId id) {
  const Access access(*this, id);
  return {id, access.chain().base().commit, access.chain().base().location};
}

std::optional<std::uint64_t> PageIndex::measured_size(PageId id) {
  const Access access(*this, id);
  return access.chain().measured() ? std::optional(access.chain().size_bound()) : std::nullopt;
}

const LivePage* PageIndex::make_live(PageId id) {
  return head(id).newest == 0 ? nullptr : Access(*this, id).make_live();
}

void PageIndex::warm_live(std::span<const PageId> ids) const {
  for (const PageId id : ids) {
    live_.table().warm_place(id);
    table_.warm_head(id);
  }
  for (const PageId id : ids) live_.table().warm_page(id);
}

std::optional<Recipe> PageIndex::recipe(PageId id, CommitNumber as_of, Use use) {
  Shard& shard = shard_of(id);
  MutexLock lock(shard.mutex);
  const auto from = [&](Chain& chain) {
    if (const auto kept = kept_instead_of(chain, id, as_of)) return std::optional(recipe_of(*kept));
    const Version* version = chain.as_of(as_of);
    return version ? std::optional(chain.recipe(id, *version, use)) : std::nullopt;
  };
  if (as_of < head(id).newest && shard.packed_versions.has(id)) {
    lock.unlock();
    return from(Access(*this, id).chain());
  }
  if (const auto found = shard.chains.find(id); found != shard.chains.end()) {
    return from(found->second);
  }
  Chain idle(head(id).newest, table_.location(id));
  return from(idle);
}

void PageIndex::list_to_store(PageId id, CommitNumber as_of, std::vector<PageChange>& versions) {
  const Access access(*this, id);
  Chain& chain = access.chain();
  const Version* last = kept_instead_of(chain, id, as_of) ? nullptr : chain.as_of(as_of);
  if (last == nullptr || last->stored()) return;
  for (const CommitNumber commit : chain.to_store_before(last->commit, snapshots_, revisions_)) {
    versions.push_back({id, commit});
  }
  versions.push_back({id, last->commit});
}

std::vector<Recipe> PageIndex::recipes_in(Slabs::Index slab, std::span<const PageId> ids) {
  std::vector<Recipe> recipes;
  const auto is_there = [&](Location at) {
    return at.size() > 0 && at.offset() / slabs_.slab_bytes() == slab;
  };
  for (const PageId id : ids) {
    const Access access(*this, id);
    for (const Version& version : access.chain().up_to_base()) {
      if (is_there(version.own_location())) {
        recipes.push_back(access.chain().recipe(id, version, Use::no));
      }
    }
    shard_of(id).mutex.assume_held();  // By `access`.
    for (const KeptImage& image : shard_of(id).kept.of(id)) {
      if (is_there(Location(image.location))) recipes.push_back(recipe_of(image));
    }
  }
  return recipes;
}

bool PageIndex::holds(const ImageAddress& address) {
  return Access(*this, address.id).location_of(address.commit) == address.location;
}

// The core asks this twice for each page that a commit patches, so it takes no mutex if it can.
bool PageIndex::in_memory(PageId id) {
  if (const Reclaimer::Guard guard(reclaimer_); find_live(id) != nullptr) return true;
  return Access(*this, id).chain().in_memory();
}

bool PageIndex::note_damage(const Recipe& recipe, const std::string& cause) {
  Access access(*this, recipe.id);
  const ImageAddress& source = recipe.source;
  if (access.location_of(source.commit) != source.location) return false;
  const CommitNumber base = access.chain().base().commit;
  if (source.commit < base && recipe.commit >= base) return false;
  if (access.chain().exactly(source.commit) != nullptr) {
    access.keep_under_remnant(recipe.commit, source.location, cause);
  }
  if (auto kept = access.kept(source.commit)) access.keep_beneath(std::move(*kept), cause);
  return true;
}

KeptVersion PageIndex::keep_newest(PageId id) {
  const Access access(*this, id);
  const Version& base = access.chain().base();
  KeptVersion kept{base.commit, base.location.bits(), damage_.locations(id)};
  if (base.location.size() > 0) kept.places.push_back(base.location.bits());
  for (const std::uint64_t place : kept.places) slabs_.retain(Location(place));
  for (const Version& version : access.chain().unfolded()) {
    const Bytes redo = version.change.redo.bytes();
    kept.changes.emplace_back(redo.begin(), redo.end());
  }
  return kept;
}

void PageIndex::remember(const Image& image) {
  Access access(*this, image.id);
  access.chain().note_size(image.commit, image.page.size());
  Version* version = image.commit != 0 ? access.chain().exactly(image.commit) : nullptr;
  if (version != nullptr) access.cache(*version, image.page);
}

bool PageIndex::place(const Image& image, Location location, bool cache, std::uint64_t mends,
                      std::span<const Location> layers) {
  bool accepted = false;
  {
    Access access(*this, image.id);
    Chain& chain = access.chain();
    accepted = (image.page.whole() || mends == damage_.mends()) &&
               !access.would_skip_revision(image.commit);
    const Location fresh = location;
    if (auto kept = accepted ? access.kept(image.commit) : std::nullopt) {
      location = access.move_kept(std::move(*kept), fresh, image.page.whole(), layers);
    }
    if (Version* version = accepted ? chain.exactly(image.commit) : nullptr) {
      access.keep_base_if_seen(image.commit);
      for (const Location layer : layers) access.keep_under_remnant(image.commit, layer, {});
      const CommitNumber former_base = chain.base().commit;
      if (version->change.only_in_log()) log_.release(version->change.place);
      location = chain.store(*version, fresh);
      chain.note_size(image.commit, image.page.size());
      if (version == &chain.base()) {
        access.publish_base();
        if (image.page.whole()) damage_.mend(image.id, image.commit);
      }
      if (cache) access.cache(*version, image.page);
      live_.rebase(chain, *version);  // Its edits point into the redo that has just been folded.
      access.prune();
      const bool has_room = old_memory_ < budget_.for_old_redo();
      chain.detach(former_base, has_room ? nullptr : &log_);
    }
  }
  slabs_.release(location);  // The former copy, or this one if nobody needs it any more.
  return accepted;
}

void PageIndex::prune(PageId id) { Access(*this, id).prune(); }

bool PageIndex::sweep_kept() {
  if (revisions_.has_drops()) {
    unswept_shards_ = shard_count;
    revisions_.forget_drops();
  }
  for (; unswept_shards_ > 0; --unswept_shards_) {
    Shard& shard = shards_[unswept_shards_ - 1];
    MutexLock lock(shard.mutex);
    const std::vector<PageId> pages = shard.kept.pages();
    lock.unlock();
    if (pages.empty()) continue;
    for (const PageId id : pages) Access(*this, id).prune_kept();
    --unswept_shards_;
    return true;
  }
  return false;
}

std::uint64_t PageIndex::cache_allowance() const {
  return budget_.for_cache(backlog_room_ + old_memory_);
}

std::int64_t PageIndex::shards_in_use() const {
  return static_cast<std::int64_t>(std::clamp<std::uint64_t>(table_.extents(), 1, shard_count));
}

void PageIndex::trim(Shard& shard) {
  if (reclaimer_.overdue_bytes() > 0) return;  // It would free nothing.
  const std::int64_t share = static_cast<std::int64_t>(cache_allowance()) / shards_in_use();
  const std::uint64_t allowance = std::max(share + shard.extra_allowance, share / 4);
  while (const ImageCache::Entry* victim = shard.cache.victim(allowance)) {
    const auto chain = shard.chains.find(victim->id());
    if (victim == chain->second.live.image) live_.drop(chain->second);
    chain->second.exactly(victim->commit())->cached.reset();
    if (chain->second.idle()) shard.chains.erase(chain);
  }
}

void PageIndex::balance_memory(std::uint64_t backlog_bytes, std::uint64_t backlog_limit,
                               std::optional<HeapUse> heap) {
  reclaimer_.collect();
  backlog_room_ = std::max(backlog_bytes, backlog_limit);
  std::array<std::int64_t, shard_count> current{};
  std::uint64_t counted = table_bytes() + backlog_bytes + old_memory_;
  MemoryBudget::Pages pages{.bytes = excess(slabs_.usage().live, old_disk_)};
  for (std::size_t i = 0; i < shard_count; ++i) {
    const MutexLock lock(shards_[i].mutex);
    counted += shards_[i].cache.bytes();
    pages.bytes += shards_[i].unstored_bytes;
    pages.lists += shards_[i].cache.live_bytes();
    current[i] = static_cast<std::int64_t>(shards_[i].cache.bytes_in(ImageCache::Tier::current));
  }
  if (heap) budget_.note_heap(*heap, counted);
  const std::int64_t total = std::reduce(current.begin(), current.end());
  pages.cached = total;
  budget_.note_database(table_bytes(), pages, old_memory_);

  // A shard with more than its share of the pages keeps them while all fit. Otherwise the shares
  // drift back to equal.
  const bool fits = std::cmp_less(total + total / 64, cache_allowance());
  for (std::size_t i = 0; i < shard_count; ++i) {
    const std::int64_t extra = current[i] - total / shards_in_use();
    const MutexLock lock(shards_[i].mutex);
    shards_[i].extra_allowance = fits ? extra : extra - extra / 16;
    trim(shards_[i]);
  }
}

std::vector<PageId> PageIndex::take_changed() {
  std::vector<PageId> changed;
  for (Shard& shard : shards_) {
    const MutexLock lock(shard.mutex);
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
  return {known.dirty ? shard.chains.at(id).base().commit : CommitNumber{known.newest},
          table_.location(id).bits()};
}

void PageIndex::copy_rows(PageId first, std::span<PageRow> rows, std::vector<KeptImage>& kept) {
  // Workers wait for this mutex, so the memory misses come before it.
  for (PageId i = 0; i < rows.size(); i += 4) table_.warm_head(first + i);
  Shard& shard = shard_of(first);
  const MutexLock lock(shard.mutex);
  for (PageId id = first; id - first < rows.size(); ++id) {
    if (head(id).dirty) warm_one(shard.chains.at(id).base().commit);
  }
  for (PageRow& copy : rows) {
    if (!shard.kept.empty()) std::ranges::move(shard.kept.of(first), std::back_inserter(kept));
    copy = row(shard, first++);
  }
}

void PageIndex::restore(PageId id, PageRow row) {
  if (row.commit == 0) return;
  shard_of(id).mutex.assume_held();  // By import(), or else recovery is alone.
  if (KeptImages& kept = shard_of(id).kept; !kept.empty()) {
    for (const KeptImage& image : kept.of(id)) kept.erase(image);
  }
  const Location location(row.location);
  table_.set_head(id, PageTable::Head::of(row.commit, false, location.size()));
  table_.set_location(id, location);
}

void PageIndex::import(PageId id, PageRow row) {
  Shard& shard = shard_of(id);
  const MutexLock lock(shard.mutex);
  restore(id, row);
  shard.changed.push_back(id);
}

// A checkpoint takes the revisions after the rows, so those may have what only a dropped one saw.
void PageIndex::settle_kept(const std::function<void(Location)>& count) {
  for (Shard& shard : shards_) {
    const MutexLock lock(shard.mutex);
    const auto settle = [&](const KeptImage& image, CommitNumber until) {
      shard.mutex.assume_held();
      const Location location(image.location);
      if (!revisions_.note_change(image.page, image.commit, until, location.size())) {
        shard.kept.erase(image);
        shard.changed.push_back(image.page);
        return;
      }
      kept_disk_ += location.size();
      count(location);
      if (!image.beneath.empty()) damage_.add_kept({image.page, image.commit}, until);
      for (const std::uint64_t place : image.beneath) count(Location(place));
    };
    for (const PageId id : shard.kept.pages())
      for_each_span(shard.kept.of(id), head(id).newest, settle);
  }
}

std::vector<Recipe> PageIndex::kept_recipes(PageId id) {
  std::vector<Recipe> recipes;
  const MutexLock lock(shard_of(id).mutex);
  for (const KeptImage& image : shard_of(id).kept.of(id)) recipes.push_back(recipe_of(image));
  return recipes;
}

}  // namespace strake::storage
