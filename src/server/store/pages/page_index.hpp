#pragma once
#include <map>

#include "store/pages/chain.hpp"
#include "store/pages/page_table.hpp"
#include "store/revisions/kept_images.hpp"

namespace strake::storage {

inline void sort_unique(std::vector<PageId>& pages) {
  std::ranges::sort(pages);
  pages.erase(std::ranges::unique(pages).begin(), pages.end());
}

// What a checkpoint keeps for a page: its base image.
struct PageRow {
  static constexpr std::uint64_t damaged = std::uint64_t{1} << 63;  // A flag in `location`.

  CommitNumber commit = 0;
  std::uint64_t location = 0;
};

// What memory holds of one extent's pages.
struct Cells final : Reclaimer::Object {
  // A page's newest version, if that is cached. Readers take no latch.
  struct alignas(16) Newest {
    std::atomic<const CachedImage*> image = nullptr;
    // Where its bytes are, so that their memory miss need not wait for the image's. Only a hint.
    std::atomic<const std::byte*> bytes = nullptr;
  };
  // Spares eviction a look at the chain.
  enum class Cached : std::uint8_t { nothing, current, old };

  template <class Cell>
  struct ByPage : std::array<Cell, extent_pages> {
    [[nodiscard]] Cell& of(PageId page) { return (*this)[page % extent_pages]; }
  };

  ByPage<Newest> newest;
  ByPage<std::unique_ptr<Chain>> chains;  // Null for one that would be idle.
  ByPage<std::atomic<Cached>> cached{};
  std::size_t chain_count = 0;
};

// Every version of every page: the page table, and a chain for each page that has redo, old
// versions or a cached image. No I/O. Thread-safe, but only one thread may append.
class PageIndex {
 public:
  PageIndex(Snapshots& snapshots, Slabs& slabs, KeptLog& log, KeptImages& kept)
      : snapshots_(snapshots), slabs_(slabs), log_(log), kept_(kept) {}

  // Starts bringing these pages' chains into the processor's cache. Each lies behind several memory
  // misses, and here those of different pages overlap.
  void warm(std::span<const PageId> ids);

  // Likewise for the newest cached image of one.
  void warm_image(PageId id);

  // Indexes forced redo, unless the base image already holds it. Says whether the page is now
  // crowded: see Chain.
  bool append(PageId id, Delta delta, std::size_t growth);

  // Finds cached pages with no latch. What it gives stays valid for as long as it lives, and no
  // image is freed meanwhile, so it must not live long.
  class Reader {
   public:
    explicit Reader(const PageIndex& index) : table_(index.table_), reading_(index.reclaimer_) {}

    // The first starts loading the page's head and cell. The second reads the cell, and starts
    // loading the image's header and slots side by side.
    void warm(PageId id) const {
      table_.warm_head(id);
      if (const Cells::Newest* cell = cell_of(id)) warm_one(*cell);
    }
    const CachedImage* warm_image(PageId id) const {
      constexpr std::size_t usual_slots = 320;
      const Cells::Newest* cell = cell_of(id);
      const CachedImage* cached = cell != nullptr ? cell->image.load() : nullptr;
      if (cached == nullptr) return nullptr;
      warm_one(*cached);
      strake::warm({cell->bytes.load(std::memory_order_relaxed), usual_slots});
      return cached;
    }

    // Null unless the newest version is cached, and is the one that the state at `as_of` sees.
    [[nodiscard]] const CachedImage* current(PageId id, CommitNumber as_of) const {
      const CachedImage* cached = warm_image(id);
      return cached != nullptr && cached->image.commit <= as_of ? cached : nullptr;
    }

   private:
    [[nodiscard]] const Cells::Newest* cell_of(PageId id) const {
      Cells* cells = table_.cells(id);
      return cells != nullptr ? &cells->newest.of(id) : nullptr;
    }

    const PageTable& table_;
    const Reclaimer::Reading reading_;
  };

  // It takes no latch.
  [[nodiscard]] PageTable::Head head(PageId id) const { return table_.head(id); }

  [[nodiscard]] CommitNumber version(PageId id, CommitNumber as_of);
  [[nodiscard]] ObjectSet changed_between(PageId id, CommitNumber since, CommitNumber until);
  // The newest image's size, if no redo has come since that was last built.
  [[nodiscard]] std::optional<std::uint64_t> measured_size(PageId id);
  // Nothing if no version that old is kept. `touch` counts as a use of the cached start.
  [[nodiscard]] std::optional<Recipe> recipe(PageId id, CommitNumber as_of, bool touch = false);
  // The images of these pages that are stored in a slab.
  [[nodiscard]] std::vector<ImageAddress> stored_in(Slabs::Index slab, std::span<const PageId> ids);
  // Whether a version is stored at this address.
  [[nodiscard]] bool holds(const ImageAddress& address);
  [[nodiscard]] ImageAddress base(PageId id);

  // A page is damaged while its base image is known to be unreadable, or is a Remnant.
  [[nodiscard]] bool damaged(PageId id);
  [[nodiscard]] std::vector<PageId> damaged_pages();
  [[nodiscard]] std::uint64_t damaged_count() const { return damaged_count_; }
  // Takes in what a read found at this address, if the base is still there.
  void note_damage(const ImageAddress& address, bool damaged);
  // How often damage has been found or mended.
  [[nodiscard]] std::uint64_t damage_changes() const { return damage_changes_; }

  // Caches an image. Says whether the page has copies of redo, which it could now absorb.
  bool remember(const Image& image);
  // One step of absorbing a page's redo: takes what the last step asked for, and asks for the next
  // image. If it needs none, the redo has gone.
  struct Absorbing {
    std::optional<Recipe> next;
    bool overdue = false;  // See Chain.
  };
  [[nodiscard]] Absorbing absorb(PageId id, const Image* built, const LiveStates& live);
  // Takes over a stored copy of a version. If that is unfolded, it becomes the base.
  void place(const Image& image, Location location, bool cache, const LiveStates& live);
  // Drops the page's old versions that no snapshot or revision needs any more.
  void prune(PageId id, const LiveStates& live);

  // Sets how much memory the chains may take.
  void allow(std::uint64_t bytes) { allowance_ = bytes; }
  [[nodiscard]] std::uint64_t room() const { return excess(allowance_, totals_.memory); }
  // Evicts images, old ones first, and frees what has been dropped. Making room `ahead` of need
  // spares readers that work.
  enum class Trim : std::uint8_t { if_over, ahead };
  void trim(Trim how);

  // The pages whose rows have changed since the last call, in no order.
  [[nodiscard]] std::vector<PageId> take_changed();
  [[nodiscard]] std::vector<ExtentIndex> written_extents() const;
  // Fills `rows` for consecutive pages of one extent.
  void copy_rows(PageId first, std::span<PageRow> rows);
  // During recovery, before any other call.
  void restore(PageId id, PageRow row);
  [[nodiscard]] Location restored_location(PageId id) const { return table_.location(id); }

  [[nodiscard]] Footprint footprint() const;
  // Of its memory. The last of an extent's chains frees them.
  [[nodiscard]] std::uint64_t cell_bytes() const { return extents_in_memory_ * sizeof(Cells); }
  [[nodiscard]] std::uint64_t table_bytes() const {
    return table_.memory_bytes() + kept_.memory_bytes();
  }

 private:
  // Its latch also guards the rows, cells and chains of its extents.
  struct alignas(64) Shard {
    Latch latch;
    std::vector<PageId> changed STRAKE_GUARDED_BY(latch);
    HashSet<PageId> damaged STRAKE_GUARDED_BY(latch);
  };
  struct alignas(64) Totals {
    std::atomic<std::uint64_t> memory, dirty, old_cached, old_memory, old_disk;
  };

  [[nodiscard]] Shard& shard_of(PageId id) { return shards_[extent_of(id) % shards_.size()]; }
  // Under the page's latch. Null if its chain is idle.
  [[nodiscard]] Chain* chain_of(PageId id) const;
  // These lend a page's chain under its latch. change() then brings all else into line with it.
  template <class Look>
  auto inspect(PageId id, Look look);
  // Where a revision's version is no longer in the chain, this lends one that has only that.
  template <class Look>
  auto inspect_as_of(PageId id, CommitNumber as_of, Look look);
  // All of a page's images in the page file.
  [[nodiscard]] KeptImages::Versions stored(PageId id);
  template <class Edit>
  void change(PageId id, Edit edit);
  void publish(PageId id, std::unique_ptr<Chain> fresh);
  void count(const Footprint& before, const Footprint& after);
  void give_back(PageId id, Leavings& left);

  // Moves the hand past some pages, and gives those that may have an image to evict.
  [[nodiscard]] SmallVector<PageId, 32> sweep(bool current_too);
  [[nodiscard]] PageRow row(Shard& shard, PageId id) const STRAKE_REQUIRES(shard.latch);
  // Says whether that is news.
  bool set_damaged(Shard& shard, PageId id, bool damaged) STRAKE_REQUIRES(shard.latch);
  void list_damage(Shard& shard, PageId id, bool damaged) STRAKE_REQUIRES(shard.latch);

  Snapshots& snapshots_;
  Slabs& slabs_;
  KeptLog& log_;
  KeptImages& kept_;
  PageTable table_;
  Reclaimer reclaimer_;
  std::array<Shard, 256> shards_;
  Totals totals_{};
  std::atomic<std::uint64_t> allowance_ = std::numeric_limits<std::uint64_t>::max();
  std::atomic<std::uint64_t> damaged_count_ = 0;
  std::atomic<std::uint64_t> damage_changes_ = 0;

  alignas(64) Latch cells_latch_;  // Taken after a shard's.
  std::map<ExtentIndex, std::unique_ptr<Cells>> cells_ STRAKE_GUARDED_BY(cells_latch_);
  PageId hand_ STRAKE_GUARDED_BY(cells_latch_) = 0;  // Where eviction goes on.
  std::atomic<std::uint64_t> extents_in_memory_ = 0;
};

}  // namespace strake::storage
