#pragma once
#include <array>
#include <atomic>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/mutex.hpp"
#include "model/address.hpp"
#include "store/pages/location.hpp"

namespace strake::storage {

// Images that tend to die together are written together.
enum class Stream : std::uint8_t { cleaned, compacted };

// Accounts for the page file's space, in equal slabs. No I/O. Thread-safe.
//
//   free -> open -> closed -> dead -> free
//
// An open slab is appended to by one writer at a time. A closed one only loses images. A dead one
// has none left, but the last checkpoint may still name them, so only the next one frees it.
// An image larger than a slab has consecutive slabs to itself.
//
// Live bytes fall when a snapshot ends, and soon rise again. The file already has room for their
// peak, so compaction aims at that: it comes evenly, and finds emptier slabs. The file also has
// room for all that unfolded redo might add. That is seldom needed, so garbage may lie there too.
class Slabs {
 public:
  using Index = std::uint32_t;
  // Unwritten space, lent to one writer.
  struct Room {
    Index first = 0;
    Index count = 1;
    std::uint64_t used = 0;
  };
  struct Usage {
    std::uint64_t live = 0;
    std::uint64_t dead = 0;
    std::uint64_t free = 0;
    std::uint64_t file = 0;
  };

  // Free slabs that folding leaves alone, so that room can be made though the file cannot grow.
  static constexpr Index reserve = 6;

  // What compaction cannot do without.
  static constexpr Index least_reserve = 1;

  // What so many live bytes take after compaction that is not too costly.
  [[nodiscard]] static std::uint64_t packed(std::uint64_t live) { return live + live / 8; }

  // For up to `most_listed` slabs it remembers which pages were written there.
  Slabs(std::uint64_t slab_bytes, std::uint64_t file_bytes, std::size_t most_listed);
  // During recovery: counts each image of the checkpoint, then sorts the slabs.
  void restore(Location location);
  void finish_restoring();

  // Room for at least `size` bytes, or nothing if that would not leave `spare` slabs free.
  [[nodiscard]] std::optional<Room> borrow(Stream stream, std::uint64_t size, Index spare = 0);
  // Counts `live` more bytes, of these pages, in a borrowed room.
  void fill(const Room& room, std::uint64_t live, std::span<const PageId> pages);
  void give_back(Stream stream, const Room& room);
  // Counts an image that is in use once more, so that it takes one more release.
  void retain(Location location);
  // Notes that nothing in memory refers to the image any more.
  void release(Location location);
  // Notes that an image would be this much smaller if its redo were folded.
  void expect_loss(Location location, std::uint64_t bytes);

  [[nodiscard]] std::vector<Index> take_dead();
  void free(const std::vector<Index>& dead);

  // Growing and shrinking the file exclude each other. The begin calls say whether to go ahead.
  [[nodiscard]] bool begin_growing();
  void end_growing(std::uint64_t file_bytes);
  [[nodiscard]] std::optional<std::uint64_t> begin_shrinking(std::uint64_t least_file_bytes = 0);
  void end_shrinking();

  // While this is set, the file gives up all its free slabs but so many, and not only if it is
  // mostly free.
  void keep_at_most(std::optional<std::size_t> free_slabs);
  // The file keeps this much beside its images, packed, whatever compaction does.
  void note_reserved(std::uint64_t bytes);
  // Whether compaction can move all the images that lie in the file's last `bytes`.
  [[nodiscard]] bool can_vacate_end(std::uint64_t bytes) const;

  // Whether slabs are freed so slowly that the file would outgrow the most that has been live.
  [[nodiscard]] bool overgrown() const;
  // Past this many bytes, the file grows only as far as it must.
  [[nodiscard]] std::uint64_t bound() const;
  // Lowers the peak by this share of its lead over the live bytes.
  void forget_peak(double share);
  // A closed slab whose images are worth moving, if there is one. `eager` lowers the bar.
  [[nodiscard]] std::optional<Index> pick_victim(bool eager);
  // The closed slab that has lost most or is expected to, if that is more than `least_loss` bytes.
  [[nodiscard]] std::optional<Index> pick_any_victim(std::uint64_t least_loss);
  // Each slab that is set aside, in turn. The other two pass these over.
  [[nodiscard]] std::optional<Index> pick_set_aside();
  // The pages that were written to a slab, if that is remembered.
  [[nodiscard]] std::optional<std::vector<PageId>> pages_in(Index slab) const;
  // After the victim's images have moved. If one was unreadable, the slab is set aside.
  void finish_compacting();
  [[nodiscard]] std::optional<Index> next_in_use(Index from) const;
  // For each slab that is not free, a number that changes after each write to it.
  [[nodiscard]] std::map<Index, std::uint64_t> last_writes() const;
  [[nodiscard]] Usage usage() const;
  [[nodiscard]] std::uint64_t slab_bytes() const { return slab_bytes_; }

 private:
  enum class State : std::uint8_t { free, open, closed, set_aside, immovable, dead };
  struct Slab {
    std::uint32_t live = 0;
    std::uint32_t filled = 0;  // The most that `live` has been.
    std::uint32_t expected_loss = 0;
    State state = State::free;
    std::uint64_t last_write = 0;
  };

  template <class Change>
  void for_each_share(Location location, Change change) STRAKE_REQUIRES(mutex_);
  void note_live_bytes() STRAKE_REQUIRES(mutex_);
  // The bytes of the slabs that are not free.
  [[nodiscard]] double in_use(std::uint64_t ignored_slabs) const STRAKE_REQUIRES(mutex_);
  // What the slabs in use may take before compaction begins.
  [[nodiscard]] double aim() const STRAKE_REQUIRES(mutex_);
  [[nodiscard]] std::optional<Index> free_run(Index count) const STRAKE_REQUIRES(mutex_);
  void close(const Room& room) STRAKE_REQUIRES(mutex_);
  void bury_if_empty(Index slab) STRAKE_REQUIRES(mutex_);
  void rank_victims() STRAKE_REQUIRES(mutex_);
  [[nodiscard]] bool worth_compacting(Index index) const STRAKE_REQUIRES(mutex_);
  [[nodiscard]] bool has_surplus() const STRAKE_REQUIRES(mutex_);
  [[nodiscard]] std::optional<Index> pick_from_end() STRAKE_REQUIRES(mutex_);

  const std::uint64_t slab_bytes_;
  const std::size_t most_listed_;
  mutable Mutex mutex_;
  std::vector<Slab> slabs_ STRAKE_GUARDED_BY(mutex_);
  std::set<Index> free_ STRAKE_GUARDED_BY(mutex_);
  std::map<Index, std::vector<PageId>> listed_ STRAKE_GUARDED_BY(mutex_);
  std::array<std::vector<Room>, 2> open_ STRAKE_GUARDED_BY(mutex_);
  std::vector<Index> newly_dead_ STRAKE_GUARDED_BY(mutex_);
  std::vector<Index> victims_ STRAKE_GUARDED_BY(mutex_);       // The emptiest last.
  std::optional<Index> compacting_ STRAKE_GUARDED_BY(mutex_);  // Until it dies.
  std::optional<std::size_t> most_kept_ STRAKE_GUARDED_BY(mutex_);
  Index last_retried_ STRAKE_GUARDED_BY(mutex_) = 0;
  std::uint64_t writes_ STRAKE_GUARDED_BY(mutex_) = 0;
  std::uint64_t live_bytes_ STRAKE_GUARDED_BY(mutex_) = 0;
  double peak_ STRAKE_GUARDED_BY(mutex_) = 0;  // Of the live bytes.
  // For the slabs in use. It falls only as the file shrinks, and stays above compaction's aim.
  double bound_ STRAKE_GUARDED_BY(mutex_) = 0;
  double reserved_ STRAKE_GUARDED_BY(mutex_) = 0;
  std::uint64_t dead_slabs_ STRAKE_GUARDED_BY(mutex_) = 0;
  std::uint64_t released_since_ranking_ STRAKE_GUARDED_BY(mutex_) = 1;
  int growing_ STRAKE_GUARDED_BY(mutex_) = 0;
  bool shrinking_ STRAKE_GUARDED_BY(mutex_) = false;
};

}  // namespace strake::storage
