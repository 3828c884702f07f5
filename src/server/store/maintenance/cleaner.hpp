#pragma once
#include "model/limits.hpp"
#include "store/maintenance/readers.hpp"
#include "store/state/contents.hpp"

namespace strake::storage {

// The background writer of page images. It folds redo into new images and compacts the page file,
// in bounded steps. Several threads may fold at once; one at a time may do each of the other jobs.
class Cleaner {
 public:
  Cleaner(Contents& contents, const StoreOptions& options);

  // Folds the oldest redo into about `bytes` of new base images. `spare` is as in
  // PageFile::write().
  Progress fold(std::uint64_t bytes, Slabs::Index spare = Slabs::reserve);
  // A fold can come to far more than that. This one leaves the rest once the file is overgrown.
  Progress fold_within_bound(std::uint64_t bytes);
  // With what the folds that are under way set out to write.
  [[nodiscard]] std::uint64_t bytes_folded() const { return bytes_folded_; }
  // Moves the images out of one slab that is largely dead. Where writes are large, so are reads.
  Progress compact(bool eager, std::uint64_t bytes_per_write);
  // For a page file that cannot grow. The first folds, out of turn, some of the pages that have not
  // grown. The second moves the images out of the slab that has lost most, however little.
  Progress fold_without_growing();
  Progress compact_any(std::uint64_t least_loss);
  // For when the first of those finds no room either. It folds pages that have become empty, and
  // tells the slabs of those that have shrunk, which compaction then folds a slab at a time.
  Progress fold_without_room();
  // Drops the old versions that ended snapshots and dropped revisions kept, and holds
  // snapshots within their limits.
  Progress tend_old_versions(bool folding, bool disk_short);
  // These four are one job. The first two only read, which a bad sector makes slow: the next
  // damaged page and revision's image, or a slab that had unreadable images. The others store anew
  // what those could read.
  void retry_damaged();
  [[nodiscard]] bool retry_set_aside();
  Progress mend();
  Progress compact_set_aside(bool eager);
  // After a restart, reads one more slab into the cache, if the whole database fits there.
  Progress warm();
  // Of those that fold or compact.
  [[nodiscard]] const Readers& readers() const { return readers_; }

 private:
  [[nodiscard]] CommitNumber horizon(CommitNumber oldest_unfolded) const;
  // The versions that fold the batch's changes, and any later ones to their pages up to `as_of`.
  [[nodiscard]] std::vector<PageChange> versions_for(const Backlog::Batch& batch,
                                                     CommitNumber as_of);
  [[nodiscard]] Backlog::Batch peek(std::uint64_t from) const;
  [[nodiscard]] Progress empty_slab(Slabs::Index slab, bool eager, std::uint64_t bytes_per_write);
  // One job's writing.
  struct Output {
    std::uint64_t mends = 0;  // The damage's count when the job began.
    std::uint64_t bytes = 0;
    bool all_placed = true;
    bool heeds_bound = false;
    bool repairs =
        false;  // Then nothing waits for it, and a write that fails is tried again later.
    bool repair_failed = false;
    // If it is set, it says which images to leave out.
    std::function<bool(const Image&)> skips;
    Slabs::Index spare = Slabs::reserve;  // As in PageFile::write().
    Progress last_write = Progress::none;
  };
  [[nodiscard]] Output begin_output() const { return {contents_.index.damage().mends()}; }
  [[nodiscard]] Output begin_repair() const {
    return {.mends = begin_output().mends, .repairs = true};
  }
  [[nodiscard]] Progress fold_oldest(std::uint64_t bytes, Output output);
  [[nodiscard]] Progress move_out(std::vector<Image> images, bool eager,
                                  std::uint64_t bytes_per_write, Output& output);
  // These fail if the page file has no room, and `last_write` then says why.
  [[nodiscard]] bool build_and_write(std::span<const PageChange> versions, Output& output);
  [[nodiscard]] bool write(Stream stream, std::span<const Image> images,
                           std::uint64_t bytes_per_write, Output& output);
  [[nodiscard]] bool write_and_place(Stream stream, std::span<const Image> images,
                                     std::span<const Location> layers, Output& output);
  [[nodiscard]] bool write_to_file(Stream stream, std::span<const Image> images, Output& output,
                                   const PageFile::Written& written);
  // No image could hold all the redo that a remnant may keep. So that goes into remnants of its
  // own, the oldest at the bottom, each of which names the one below as its damaged image.
  [[nodiscard]] bool write_in_layers(Stream stream, const Image& image, Output& output);
  [[nodiscard]] bool needs_layers(const Page& page) const;
  [[nodiscard]] std::uint64_t layer_bytes() const;
  // Whether it fails while the disk works. A page that was listed in an outage is then reported.
  [[nodiscard]] bool fails_alone(const Image& remnant);
  [[nodiscard]] std::vector<Image> retry_page();
  [[nodiscard]] std::vector<Image> retry_kept_image();
  [[nodiscard]] Progress mend_page(std::span<const Image> images);
  // A later version that would serve every snapshot that needs this image.
  [[nodiscard]] std::optional<Image> successor(const Image& image);
  [[nodiscard]] std::vector<Image> images_in(Slabs::Index slab, std::uint64_t bytes_per_read);
  [[nodiscard]] std::vector<Image> scan(Slabs::Index slab, std::uint64_t bytes_per_read);

  Contents& contents_;
  const StoreOptions options_;
  Readers readers_;
  std::atomic<std::uint64_t> bytes_per_change_ = limits::page;  // A moving average.
  std::atomic<std::uint64_t> bytes_folded_ = 0;
  std::atomic<std::size_t> prunes_earned_ = 0;
  std::uint64_t folded_out_of_turn_ = 0;  // Both are positions in the backlog.
  std::uint64_t folded_without_room_ = 0;
  PageId last_tried_ = 0;  // Of the damaged pages.
  PageVersion last_kept_tried_;
  // What has been read at last, and has yet to be stored.
  std::vector<Image> healed_page_;
  std::vector<Image> healed_kept_;
  std::vector<Image> healed_slab_;
  Output healed_slab_output_;
  std::optional<Slabs::Index> next_to_warm_ = 0;
};

}  // namespace strake::storage
