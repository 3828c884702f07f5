#pragma once
#include "base/containers.hpp"
#include "model/limits.hpp"
#include "store/log/kept_log.hpp"
#include "store/pages/page_file.hpp"
#include "store/pages/reclaimer.hpp"
#include "store/pages/snapshots.hpp"

namespace strake::storage {

// One version of a page, built and in memory.
struct CachedImage final : Reclaimer::Object {
  explicit CachedImage(Image built) : image(std::move(built)) {}
  void touch() const {
    if (!touched.load(std::memory_order_relaxed)) touched.store(true, std::memory_order_relaxed);
  }

  const Image image;
  mutable std::atomic<bool> touched = true;  // Since eviction last passed it.
};

// One commit's redo for one page.
struct Delta {
  CommitNumber commit = 0;
  LogPlace place;
  Buffer redo;  // Empty if only the log has it.

  [[nodiscard]] bool only_in_log() const { return redo.size() != place.size; }
};

// How to build one version of a page, without holding any lock.
struct Recipe {
  PageId id = 0;
  CommitNumber commit = 0;
  std::optional<Image> start;  // If absent, it must be read from `source`.
  ImageAddress source;
  SmallVector<Delta, 2> deltas;  // To apply to it, oldest first.
  bool stored = false;           // Whether this very version is in the page file.

  [[nodiscard]] bool in_memory() const {
    return start && std::ranges::none_of(deltas, &Delta::only_in_log);
  }
};

// What pages occupy.
struct Footprint {
  std::uint64_t memory = 0;
  std::uint64_t dirty = 0;       // Of `memory`: what must stay until it is folded.
  std::uint64_t old_cached = 0;  // Of `memory`: images that only snapshots can see.
  std::uint64_t old_memory = 0;  // Of `memory`: the whereabouts of old versions.
  std::uint64_t old_disk = 0;
};

// What a chain has let go of, for its owner to give back once it holds no lock.
struct Leavings {
  SmallVector<Location, 2> locations;
  SmallVector<LogPlace, 8> places;
  SmallVector<std::unique_ptr<CachedImage>, 2> images;
  SmallVector<CommitNumber, 2> keepers;  // Snapshots whose end should have it pruned again.
};

// The versions of one page that anyone can still ask for. Not thread-safe.
//
// The disk has them all: each is a stored image, plus some changes in the log. Memory only spares
// reads, by holding the redo of some changes and caching the images of some versions.
//
// 1. The base is the newest stored image, and the one that the page table names.
// 2. A version that a snapshot sees has a stored image, and every change since that.
// 3. A change that is not held has its checksum. One up to the base is also in the KeptLog.
// 4. The newest version never needs the log, unless recovery had no room to hold it. So absorbing
//    a change pins the current image: the newest cached one, if that is not older than the base.
class Chain {
 public:
  Chain(CommitNumber commit, Location location);

  struct Stored {
    CommitNumber commit = 0;
    Location location;
  };
  [[nodiscard]] std::span<const Stored> stored() const { return {stored_.data(), stored_.size()}; }
  [[nodiscard]] const Stored& base() const { return stored_.back(); }
  [[nodiscard]] CommitNumber newest() const { return newest_; }
  [[nodiscard]] bool dirty() const { return newest_ > base_; }
  // Whether it says no more than the page table does.
  [[nodiscard]] bool idle() const {
    return stored_.size() == 1 && changes_.empty() && cached_.empty();
  }
  // Null unless the newest version is cached.
  [[nodiscard]] const CachedImage* newest_image() const {
    return caches() && cached_.back().commit == newest() ? cached_.back().entry.get() : nullptr;
  }
  [[nodiscard]] bool caches() const { return !cached_.empty(); }
  [[nodiscard]] bool caches_old() const { return cached_.size() > (current() != nullptr ? 1 : 0); }
  [[nodiscard]] Footprint footprint() const;
  // The newest image is no larger than this, and exactly this large if measured().
  [[nodiscard]] std::uint64_t size_bound() const { return size_ + growth_; }
  [[nodiscard]] bool measured() const { return growth_ == 0; }
  // Whether it has so many changes, or may have grown so much, that it should be folded early.
  [[nodiscard]] bool overdue() const;
  // Whether it holds so much redo that this should be absorbed without delay.
  [[nodiscard]] bool crowded() const;
  [[nodiscard]] bool holds_copies() const { return copied_bytes_ > 0; }

  // Starts bringing what lies outside it into the processor's cache.
  void warm() const {
    if (!changes_.empty()) warm_one(changes_.back());
    if (!cached_.empty()) __builtin_prefetch(cached_.back().entry.get());
  }

  void warm_image() const {
    if (cached_.empty()) return;
    const Image& image = cached_.back().entry->image;
    strake::warm(image.stamps.encoded().bytes());
    strake::warm(image.page.encoded().bytes(), limits::page);
  }

  // The version that the state at `commit` sees, or nothing if that has been dropped.
  [[nodiscard]] std::optional<CommitNumber> as_of(CommitNumber commit) const;
  [[nodiscard]] Recipe recipe(PageId id, CommitNumber version, bool touch) const;
  // At least the serials that changed after `since`, up to `version`.
  [[nodiscard]] ObjectSet changed_between(CommitNumber since, CommitNumber version) const;

  void append(Delta delta, std::size_t growth);
  // Ignores a version that has been dropped.
  void cache(const Image& image);
  // Takes over a stored copy of a version. If that is unfolded, it becomes the base.
  void store(const Image& image, Location location, KeptLog& log, Leavings& left);

  // The next version after `built` that must be cached before its redo may go, if it can be built.
  [[nodiscard]] std::optional<Recipe> next_to_absorb(PageId id, CommitNumber built,
                                                     const LiveStates& live) const;
  // Lets go of the log in memory, up to the newest live state, and of the images that none sees.
  // What the current image lacks is copied.
  void absorb(const LiveStates& live, Leavings& left);

  // Drops all that rule 2 does not need.
  void prune(const LiveStates& live, Leavings& left);
  // Evicts the old images that are untouched since the last call, and perhaps the current one.
  void evict(bool current_too, Leavings& left);

 private:
  struct Change {
    CommitNumber commit = 0;
    LogPlace place;
  };
  struct Held {
    CommitNumber commit = 0;
    Buffer redo;  // A part of the log in memory, or a copy.
    bool copied = false;
  };
  struct Cached {
    CommitNumber commit = 0;
    std::uint64_t bytes = 0;
    std::unique_ptr<CachedImage> entry;
  };
  using Keepers = SmallVector<CommitNumber, 2>;

  [[nodiscard]] const Cached* current() const;
  [[nodiscard]] bool pinned() const { return absorbed_ > base_; }
  void note_size(const Image& image);
  void drop_redo(CommitNumber through);
  void prune_stored(const LiveStates& live, Leavings& left);
  void prune_cached(const LiveStates& live, Leavings& left);
  // Of one kind. Those that are new to the chain are left for its owner.
  void replace_keepers(Keepers& old, Keepers keepers, Leavings& left);
  void sum_up_stored();
  // Asks `drop(cached, until)` of each image in turn, where `until` is the next one's commit.
  template <class Drop>
  void drop_cached_if(Leavings& left, Drop drop);

  // The lists imply these four, but lie behind memory misses.
  CommitNumber newest_;
  CommitNumber base_;
  std::uint32_t old_changes_ = 0;  // Those up to the base.
  std::uint64_t old_disk_ = 0;     // Of the stored images before it.

  std::uint64_t growth_ = 0;  // The most that the page has grown since it had `size_`.
  std::uint64_t size_;
  CommitNumber absorbed_ = 0;
  std::uint64_t copied_bytes_ = 0;
  std::uint64_t cached_bytes_ = 0;
  // Each ascends by commit.
  SmallVector<Stored, 2> stored_;
  SmallVector<Held, 1> held_;
  SmallVector<Cached, 2> cached_;
  Keepers stored_keepers_;
  Keepers cached_keepers_;
  std::vector<Change> changes_;
};

}  // namespace strake::storage
