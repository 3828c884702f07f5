#pragma once
#include "model/limits.hpp"
#include "store/absorber.hpp"
#include "store/careful_builder.hpp"

namespace strake::storage {

enum class Progress : std::uint8_t {
  none,
  some,
  no_room,
  unknown,  // Another thread is at the job.
};

// The jobs that write page images, each in bounded steps. Several threads may fold at once; one
// at a time may do each of the other jobs.
class Cleaner {
 public:
  // What becomes of the images that it folds.
  enum class Folds : std::uint8_t { cached, dropped };
  Cleaner(Contents& contents, const StoreOptions& options, Folds folds = Folds::cached);

  // Folds the oldest redo into about `bytes` of new base images.
  Progress fold(std::uint64_t bytes);
  // Folds some of the pages that cannot wait for their turn.
  Progress fold_hurried();
  // Moves the images out of one slab that is largely dead. Where writes are large, so are reads.
  Progress compact(bool eager, std::uint64_t bytes_per_write);
  // Drops the old versions that ended snapshots kept, and holds the rest within their limits.
  Progress tend_old_versions(bool disk_short);
  // After a restart, reads one more slab into the cache, while the pages fit there.
  Progress warm(bool pages_fit, std::uint64_t bytes_per_write);
  // Whether it has room to. Redo then waits for its pages, and is not copied for their absence.
  [[nodiscard]] bool warming() const;

 private:
  [[nodiscard]] std::vector<Recipe> unfolded(std::span<const PageId> pages);
  struct Folded {
    std::uint64_t bytes = 0;
    bool complete = true;
  };
  // Both give nothing if the disk has no room. The second gives the bytes that it wrote.
  std::optional<Folded> build_and_write(std::vector<Recipe> recipes);
  std::optional<std::uint64_t> write(Stream stream, std::span<const Image> images,
                                     std::uint64_t bytes_per_write);
  // A version in memory that would serve every snapshot that needs the stored one, which may have
  // been `read`.
  [[nodiscard]] std::optional<Recipe> successor(PageId id, CommitNumber stored, const Image* read,
                                                const LiveStates& live);
  // What to write in place of a slab's images.
  [[nodiscard]] std::vector<Recipe> successors_in(Slabs::Index slab, std::uint64_t bytes_per_read);
  [[nodiscard]] std::vector<Image> scan(Slabs::Index slab, std::uint64_t bytes_per_read);

  Contents& contents_;
  const StoreOptions options_;
  const Folds folds_;
  CarefulBuilder builder_{contents_};
  std::atomic<std::uint64_t> bytes_per_change_ = limits::page;  // A moving average.
  Slabs::Index next_to_warm_ = 0;
  std::atomic<bool> warmed_ = false;
};

}  // namespace strake::storage
