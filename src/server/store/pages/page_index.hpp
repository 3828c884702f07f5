#pragma once
#include <boost/unordered/unordered_flat_map.hpp>

#include "base/mutex.hpp"
#include "store/pages/aside.hpp"
#include "store/pages/chain.hpp"
#include "store/pages/damage.hpp"
#include "store/pages/kept_images.hpp"
#include "store/pages/live_pages.hpp"
#include "store/pages/memory_budget.hpp"
#include "store/pages/packed_versions.hpp"
#include "store/pages/page_table.hpp"
#include "store/pages/page_version.hpp"

namespace strake::storage {

inline void sort_unique(std::vector<PageId>& pages) {
  std::ranges::sort(pages);
  pages.erase(std::ranges::unique(pages).begin(), pages.end());
}

// What a checkpoint keeps for a page: its base image.
struct PageRow {
  CommitNumber commit = 0;
  std::uint64_t location = 0;
};

// Every version of every page: the page table, and a chain for each page that has redo, old
// versions or a cached image. No I/O. Thread-safe, but each page's appends come in order.
class PageIndex {
 public:
  PageIndex(std::uint64_t memory_bytes, Snapshots& snapshots, Slabs& slabs, KeptLog& log,
            Reclaimer& reclaimer);

  // Starts bringing into the processor's cache what append() will need for these changes. That lies
  // behind five memory misses each, and here those of several pages overlap.
  static constexpr std::size_t warmed_together = 16;
  void warm_for_append(std::span<const PageRedo* const> changes);

  // Indexes forced redo, unless the base image already holds it. Says whether the new version
  // should be built at once.
  bool append(const PageRedo& redo, CommitNumber commit, Change change);

  [[nodiscard]] PageTable::Head head(PageId id) const { return table_.head(id); }
  [[nodiscard]] CommitNumber version(PageId id, CommitNumber as_of);
  // As in Chain.
  [[nodiscard]] std::optional<ObjectSet> changed_between(PageId id, CommitNumber after,
                                                         CommitNumber through);
  // The pages that have any of these changes unfolded, ascending.
  [[nodiscard]] std::vector<PageId> unfolded_among(std::span<const PageChange> all);
  [[nodiscard]] ImageAddress base_address(PageId id);
  // The newest image's size, if no redo has come since that was last built.
  [[nodiscard]] std::optional<std::uint64_t> measured_size(PageId id);
  // For a caller that holds a guard. The first takes no mutex, and may miss a page that is live.
  // The second makes it live if need be, unless it is not in memory or needs a later image.
  [[nodiscard]] const LivePage* find_live(PageId id) const { return live_.table().find(id); }
  [[nodiscard]] const LivePage* make_live(PageId id);
  // Starts the memory misses of find_live() for several pages.
  void warm_live(std::span<const PageId> ids) const;
  [[nodiscard]] Reclaimer& reclaimer() const { return reclaimer_; }
  // Nothing if no version that old is kept.
  [[nodiscard]] std::optional<Recipe> recipe(PageId id, CommitNumber as_of, Use use);
  // Lists the version that the state at `as_of` sees, unless it is stored, and before it those that
  // Chain::to_store_before() gives.
  void list_to_store(PageId id, CommitNumber as_of, std::vector<PageChange>& versions);
  // For the versions of these pages that are stored in a slab.
  [[nodiscard]] std::vector<Recipe> recipes_in(Slabs::Index slab, std::span<const PageId> ids);
  // For the images that the page keeps for revisions.
  [[nodiscard]] std::vector<Recipe> kept_recipes(PageId id);
  // Whether a version is stored at this address.
  [[nodiscard]] bool holds(const ImageAddress& address);

  // Whether the newest version can be built with no read of the page file.
  [[nodiscard]] bool in_memory(PageId id);
  [[nodiscard]] Damage& damage() { return damage_; }
  [[nodiscard]] const Damage& damage() const { return damage_; }
  [[nodiscard]] Aside& aside() { return aside_; }
  [[nodiscard]] RevisionTable& revisions() { return revisions_; }
  [[nodiscard]] const RevisionTable& revisions() const { return revisions_; }
  // About what a change to the page would now leave behind for revisions. It takes no mutex.
  [[nodiscard]] std::uint64_t left_by_change(PageId id) const;
  // Keeps the place of the recipe's source, and adds it to the damage unless only snapshots see it.
  // Fails if it has moved.
  [[nodiscard]] bool note_damage(const Recipe& recipe, const std::string& cause);

  // Offers a built image to the cache.
  void remember(const Image& image);
  // Takes over a stored copy of a version. If that is unfolded, it becomes the base.
  // `mends` is the damage's count from before the image was built. If that has changed, a remnant
  // is refused, since it could take the place of the page that was mended. The `layers` that a
  // remnant rests on are kept as a damaged image is, and the caller still releases them. It is also
  // refused if the base would skip a version that a revision sees: see list_to_store().
  [[nodiscard]] bool place(const Image& image, Location location, bool cache, std::uint64_t mends,
                           std::span<const Location> layers);
  // Drops the page's old versions that no snapshot needs any more.
  void prune(PageId id);
  // Lets go of some of the images that only dropped revisions saw, and says whether there were any
  // to look at. For one thread at a time.
  bool sweep_kept();
  // The most that this may yet free.
  [[nodiscard]] std::uint64_t unswept_bytes() const {
    return revisions_.has_drops() || unswept_shards_ > 0 ? kept_disk_.load() : 0;
  }
  [[nodiscard]] std::uint64_t kept_bytes() const { return kept_disk_; }
  // Shares memory out anew, given the heap's size if that is known, and trims the cache to suit.
  // The cache keeps out of the room that the backlog has or may take.
  void balance_memory(std::uint64_t backlog_bytes, std::uint64_t backlog_limit,
                      std::optional<HeapUse> heap);

  // The pages whose rows have changed since the last call, in no order.
  [[nodiscard]] std::vector<PageId> take_changed();
  [[nodiscard]] std::vector<ExtentIndex> written_extents() const;
  // Fills `rows` for consecutive pages of one extent, and adds their kept images to `kept`.
  void copy_rows(PageId first, std::span<PageRow> rows, std::vector<KeptImage>& kept);
  // During recovery, before any other call. A page's kept images follow each of its rows.
  void restore(PageId id, PageRow row);
  // Likewise, at any time, for a page that has never been written. Not during an append.
  void import(PageId id, PageRow row);
  void restore(KeptImage image) {
    Shard& shard = shard_of(image.page);
    const MutexLock lock(shard.mutex);
    shard.kept.put(std::move(image));
  }
  // Once those and the revisions are restored. Calls `count` for each place that is still kept.
  void settle_kept(const std::function<void(Location)>& count);
  [[nodiscard]] Location restored_location(PageId id) const { return table_.location(id); }

  [[nodiscard]] SpaceUse space_use() const { return {old_memory_, old_disk_}; }
  // The part of it that is in PackedVersions.
  [[nodiscard]] SpaceUse packed() const { return {packed_memory_, packed_disk_}; }
  [[nodiscard]] std::uint64_t table_bytes() const { return table_.memory_bytes(); }
  [[nodiscard]] std::uint64_t table_extents() const { return table_.extents(); }
  [[nodiscard]] bool has_rows(ExtentIndex extent) const { return table_.has(extent); }
  [[nodiscard]] const MemoryBudget& budget() const { return budget_; }
  // The memory that is left for cached images.
  [[nodiscard]] std::uint64_t cache_allowance() const;

 private:
  static constexpr std::size_t shard_count = 64;
  struct alignas(64) Shard {
    Mutex mutex;
    ImageCache cache STRAKE_GUARDED_BY(mutex);  // Outlives the chains, which own its entries.
    boost::unordered_flat_map<PageId, Chain> chains STRAKE_GUARDED_BY(mutex);
    // What a chain has there is in it only during an Access.
    PackedVersions packed_versions STRAKE_GUARDED_BY(mutex);
    KeptImages kept STRAKE_GUARDED_BY(mutex);
    std::vector<PageId> changed STRAKE_GUARDED_BY(mutex);
    std::uint64_t unstored_bytes STRAKE_GUARDED_BY(mutex) = 0;  // See Chain::unstored_size().
    // Beyond an equal share. They sum to zero.
    std::int64_t extra_allowance STRAKE_GUARDED_BY(mutex) = 0;
  };
  class Access;
  class Glance;

  [[nodiscard]] static std::size_t shard_number(PageId id) { return extent_of(id) % shard_count; }
  [[nodiscard]] Shard& shard_of(PageId id) { return shards_[shard_number(id)]; }
  [[nodiscard]] std::vector<PageChange> perhaps_unfolded(std::span<const PageChange> changes) const;
  [[nodiscard]] PageRow row(Shard& shard, PageId id) const STRAKE_REQUIRES(shard.mutex);
  [[nodiscard]] std::int64_t shards_in_use() const;
  void trim(Shard& shard) STRAKE_REQUIRES(shard.mutex);
  [[nodiscard]] KeptVersion keep_newest(PageId id);
  // What the state at `as_of` sees, if that is a revision's and the chain lacks it.
  [[nodiscard]] std::optional<KeptImage> kept_instead_of(Chain& chain, PageId id,
                                                         CommitNumber as_of);

  MemoryBudget budget_;
  Snapshots& snapshots_;
  Slabs& slabs_;
  KeptLog& log_;
  Reclaimer& reclaimer_;
  Damage damage_{slabs_};
  Aside aside_{slabs_, [this](PageId id) { return keep_newest(id); }};
  RevisionTable revisions_;
  PageTable table_;
  LivePages live_;
  std::array<Shard, shard_count> shards_;
  std::atomic<std::uint64_t> backlog_room_ = 0;
  std::atomic<std::uint64_t> old_memory_ = 0;
  std::atomic<std::uint64_t> old_disk_ = 0;
  std::atomic<std::uint64_t> packed_memory_ = 0;
  std::atomic<std::uint64_t> packed_disk_ = 0;
  std::atomic<std::uint64_t> kept_disk_ = 0;
  std::atomic<std::size_t> unswept_shards_ = 0;
};

}  // namespace strake::storage
