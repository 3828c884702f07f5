#pragma once
#include "store/contents.hpp"

namespace strake::storage {

enum class Progress : std::uint8_t { none, some, no_room };

// The jobs that write page images, each in bounded steps. Several threads may fold at once; one
// at a time may do each of the other jobs.
class Cleaner {
 public:
  Cleaner(Contents& contents, const StoreOptions& options);

  // Whether a step of folding is due, given the backlog's `limit`.
  [[nodiscard]] bool fold_due(std::uint64_t limit);
  // Folds the oldest redo into new base images.
  Progress fold();
  // Moves the images out of one slab that is largely dead.
  Progress compact(bool eager);
  // Drops the old versions that ended snapshots kept, and holds the rest within their limits.
  Progress tend_old_versions();
  // After a restart, reads one more slab into the cache, if the whole database fits there.
  Progress warm();

 private:
  [[nodiscard]] CommitNumber horizon(CommitNumber oldest_unfolded) const;
  // Both return the bytes that they wrote, or nothing if the disk has no room.
  std::optional<std::uint64_t> build_and_write(Stream stream, std::vector<Recipe> recipes);
  std::optional<std::uint64_t> write(Stream stream, std::span<const Image> images);
  Progress spill();

  Contents& contents_;
  const StoreOptions options_;
  std::mutex mutex_;
  double credit_ = 0;  // The bytes that folding may write.
  std::uint64_t weight_credited_ = 0;
  std::atomic<std::size_t> changes_per_fold_;
  std::optional<Slabs::Index> next_to_warm_ = 0;
};

}  // namespace strake::storage
