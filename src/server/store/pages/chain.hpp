#pragma once
#include <limits>
#include <ranges>

#include "store/log/kept_log.hpp"
#include "store/pages/image_cache.hpp"
#include "store/pages/page_file.hpp"
#include "store/pages/revision_table.hpp"
#include "store/pages/serial_bits.hpp"
#include "store/pages/snapshots.hpp"

namespace strake::storage {

// One commit's redo for one page.
struct Change {
  Buffer redo;  // Until it is folded, a part of the log in memory. Empty if only the disk has it.
  LogPlace place;

  [[nodiscard]] bool only_in_log() const { return redo.size() != place.size; }
};

// How to build one version of a page, without holding any lock.
struct Recipe {
  PageId id = 0;
  CommitNumber commit = 0;
  std::optional<Page> start;  // If absent, it must be read from `source`.
  ImageAddress source;
  std::vector<Change> changes;  // To apply to it, oldest first.
  bool stored = false;          // Whether this very version is in the page file.

  [[nodiscard]] bool in_memory() const {
    return start && std::ranges::none_of(changes, &Change::only_in_log);
  }
};

// Whether asking for a recipe counts as a use of its cached start.
enum class Use : std::uint8_t { no, yes };

struct Version {
  static constexpr CommitNumber nobody = std::numeric_limits<CommitNumber>::max();

  CommitNumber commit = 0;
  Change change;      // Turns the version before into this one. Empty once this one is stored.
  Location location;  // If it is stored.
  std::unique_ptr<ImageCache::Entry> cached;
  CommitNumber keeper = nobody;  // The snapshot whose end will have this version looked at again.
  // The objects that `change` names, unless this is empty. It spares readers its memory misses.
  [[no_unique_address]] SerialBits changed;
  bool kept = false;  // KeptImages has this image too, and owns its space.

  [[nodiscard]] bool stored() const { return change.place.size == 0; }
  [[nodiscard]] Location own_location() const { return kept ? Location() : location; }
};

// What old versions occupy, cached images aside.
struct SpaceUse {
  std::uint64_t old_memory = 0;
  std::uint64_t old_disk = 0;
};

// The versions of one page that anyone can still ask for, oldest first. Not thread-safe.
//
//   [ old versions ... ] base [ unfolded versions ... ]
//
// 1. The base is the newest stored version, and the one that the page table names.
// 2. The first version is stored, and one that is not directly follows its predecessor.
// 3. After prune(), each old version is seen by a snapshot, or needed to build one that is.
// 4. A live page rests on the newest cached image, which is no older than the base.
class Chain {
 public:
  // Every so many unfolded versions one stays built, as a milestone. Otherwise a view that is
  // behind a busy page would replay all of its redo, and fall further behind.
  static constexpr std::size_t milestone_interval = 32;
  // A snapshot's version is stored rather than left further than this from a stored one. Each
  // change in between may take a read of the log.
  static constexpr std::size_t longest_replay = 8;

  Chain(CommitNumber commit, Location location);

  [[nodiscard]] std::span<const Version> up_to_base() const {
    return std::span(versions_).first(base_ + 1);
  }
  [[nodiscard]] std::span<const Version> unfolded() const {
    return std::span(versions_).subspan(base_ + 1);
  }
  [[nodiscard]] const Version& base() const { return versions_[base_]; }
  [[nodiscard]] const Version& newest() const { return versions_.back(); }
  [[nodiscard]] bool dirty() const { return base_ + 1UL < versions_.size(); }
  // Whether it says no more than the page table does.
  [[nodiscard]] bool idle() const { return versions_.size() == 1 && !base().cached; }
  // Whether the newest version can be built with no read of the page file.
  [[nodiscard]] bool in_memory() const {
    const auto cached = [](const Version& version) { return version.cached != nullptr; };
    return base().location.size() == 0 || live.page ||
           std::ranges::any_of(std::span(versions_).subspan(base_) | std::views::reverse, cached);
  }
  [[nodiscard]] const SpaceUse& space_use() const { return footprint_; }
  // The newest image is no larger than this, and exactly this large if measured().
  [[nodiscard]] std::uint64_t size_bound() const { return size_ + growth_; }
  // That, if the page has nothing on the disk yet.
  [[nodiscard]] std::uint64_t unstored_size() const { return unstored_ ? size_bound() : 0; }
  [[nodiscard]] bool measured() const { return growth_ == 0; }

  // These start the memory misses of append(), in two steps.
  void warm_end() const {
    const bool will_move = versions_.size() == versions_.capacity();
    will_move ? warm_versions() : warm_all(std::span(&newest(), 2));
    if (!live.page) return warm_one(base().cached);
    LivePage::warm_header(live.page.get());
    warm_one(*live.image);
  }
  void warm_for_edit(Serial serial) const {
    if (live.page) return live.page->warm_for_edit(serial);
    if (base().cached) warm_one(*base().cached);
  }

  // Likewise for a fold.
  void warm_versions() const { warm_all(versions_, 1024); }
  void warm_images() const {
    if (live.page) LivePage::warm_header(live.page.get());
    if (base().cached) warm_one(*base().cached);
  }

  // The version that the state at `commit` sees, or null if that has been dropped.
  [[nodiscard]] Version* as_of(CommitNumber commit);
  [[nodiscard]] Version* exactly(CommitNumber commit);
  // The newest version from the base on that is cached, or null.
  [[nodiscard]] Version* newest_image();
  [[nodiscard]] Recipe recipe(PageId id, const Version& version, Use use) const;
  // The serials that the commits in that span changed. Nothing if some of those have been folded,
  // or they are too many to go through.
  [[nodiscard]] std::optional<ObjectSet> changed_between(CommitNumber after,
                                                         CommitNumber through) const;
  // The versions that snapshots would be too far from, if the one at `commit` became the base.
  // A backup's is always too far, since only a stored one can be packed, and so is a revision's.
  // Ascending.
  [[nodiscard]] std::vector<CommitNumber> to_store_before(CommitNumber commit,
                                                          const Snapshots& snapshots,
                                                          const RevisionTable& revisions);

  // Says whether the new version should be built at once, as a milestone or to measure it.
  bool append(CommitNumber commit, Change change, const PageRedo& redo);
  void note_size(CommitNumber commit, std::size_t size);
  // Gives the version its image, which takes the rank of an earlier one unless that is a milestone.
  // Says whether it is the newest image.
  bool cache(Version& version, ImageCache& cache, PageId id, const Page& page);
  // Records where a version is now stored. Returns where it was before.
  Location store(Version& version, Location location);
  // Has the redo of the old versions after `commit` let go of the log in memory. It is copied, or
  // else kept in `log`, which must still have it.
  void detach(CommitNumber commit, KeptLog* log);
  // Drops the old versions that rule 3 does not need, and returns them without cached images.
  [[nodiscard]] std::vector<Version> prune(PageId id, Snapshots& snapshots);
  // Removes the stored old versions that one of `keepers` keeps and no other is built from, and
  // returns them without cached images. put_back() must have them before any other call on old
  // ones.
  [[nodiscard]] std::vector<Version> take_kept_by(std::span<const CommitNumber> keepers);
  void put_back(Version version);
  // For an old version that was kept: the chain owns its space again.
  void take_over(Version& version);

  // LivePages keeps these.
  struct Live {
    LivePage::Owned page;
    ImageCache::Entry* image = nullptr;
  };
  Live live;

 private:
  [[nodiscard]] std::size_t index_of(const Version& version) const {
    return &version - versions_.data();
  }
  // Whether neither the base nor an earlier milestone is near this unfolded version.
  [[nodiscard]] bool is_milestone(const Version& version) const;
  void recount();

  std::vector<Version> versions_;
  SpaceUse footprint_;
  std::uint64_t growth_ = 0;  // The most that the page has grown since it had `size_`.
  std::uint32_t size_;
  std::uint32_t base_ : 31 = 0;
  std::uint32_t unstored_ : 1;  // The base is empty.
};

}  // namespace strake::storage
