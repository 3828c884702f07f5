#pragma once
#include <functional>

#include "model/page.hpp"
#include "store/disk/frame.hpp"
#include "store/identity.hpp"
#include "store/pages/read_delay.hpp"
#include "store/pages/slabs.hpp"
#include "store/pages/slow_failures.hpp"
#include "store/progress.hpp"

namespace strake::storage {

// A page as of the commit that last changed it.
struct Image {
  PageId id = 0;
  CommitNumber commit = 0;
  Page page;
};

// Where an image should be.
struct ImageAddress {
  PageId id = 0;
  CommitNumber commit = 0;
  Location location;
};

using Untried = std::set<PageId>;

// The file of page images. They are written once, side by side, and never in place, so a crash
// tears none that a checkpoint names. Thread-safe.
class PageFile {
 public:
  static constexpr const char* folder = "pages";
  static constexpr const char* name = "pages/images";
  using Written = std::function<void(const Image&, Location)>;

  PageFile(Disk& disk, const Identity& identity, std::uint64_t memory_bytes);
  [[nodiscard]] Slabs& slabs() { return slabs_; }
  [[nodiscard]] const Slabs& slabs() const { return slabs_; }
  // During recovery: counts each image of the checkpoint. The second throws Corrupt if the file is
  // too short for them.
  void restore(Location location);
  void finish_restoring();
  // Then adds zeros, so that the missing images are merely damaged at the next recovery. Says
  // whether there was room.
  [[nodiscard]] bool lengthen();
  // Makes the images durable, and the file's size.
  void force();

  // Nothing for an image that is not there: it has moved, is damaged, or the disk fails to read it.
  // If it is known to be slow to fail, that stands while another thread tries it again, and its
  // page is added to `untried`.
  [[nodiscard]] std::vector<std::optional<Page>> read(std::span<const ImageAddress> addresses,
                                                      Retry retry, Untried* untried = nullptr);
  // For an image that has just failed. It is damaged, or has moved, only if it fails both before
  // and after a read elsewhere that works. Throws DiskError if the whole disk fails.
  [[nodiscard]] std::optional<Page> read_again(const ImageAddress& address);
  [[nodiscard]] Duration read_delay() const { return read_delay_.mean(); }
  [[nodiscard]] bool disk_works();
  // For an image that cannot be read: whether the file looks as if it was never written there.
  [[nodiscard]] bool predates(const ImageAddress& address);
  [[nodiscard]] std::string describe_damage(const ImageAddress& address) const;
  // The intact and readable images in a slab for which `wanted` holds.
  [[nodiscard]] std::vector<Image> scan(Slabs::Index slab, std::uint64_t bytes_per_read,
                                        const std::function<bool(const ImageAddress&)>& wanted);

  [[nodiscard]] static std::uint64_t stored_size(const Image& image);
  // Calls `written` for each image once it can be read. If the file cannot grow, it takes from the
  // reserve of slabs until `spare` are left, and then stops with `no_room`. It stops with `none` if
  // the file would have to grow while it shrinks.
  [[nodiscard]] Progress write(Stream stream, std::span<const Image> images, Slabs::Index spare,
                               const Written& written);
  // Whether a write has ever stopped with `no_room`.
  [[nodiscard]] bool has_lacked_room() const { return lacked_room_; }

  // Adds free slabs for at least `size` bytes. It is no progress while the file shrinks.
  [[nodiscard]] Progress grow(std::uint64_t size);
  // Completes what Slabs::begin_shrinking() began.
  void shrink(std::uint64_t size);
  // As force(), but from any thread.
  void force_apart();
  [[nodiscard]] std::uint64_t bytes_written() const { return bytes_written_; }

 private:
  // Says whether they all worked.
  [[nodiscard]] bool try_read(std::span<const File::Read> reads);
  // Throws DiskError if the disk fails to read each written block that is tried, and so presumably
  // all of them. False if there was none to try.
  bool require_working_disk();
  // Returns how many of the images fitted.
  std::size_t append(Slabs::Room& room, std::span<const Image> images, const Written& written);

  Disk& disk_;
  const Identity identity_;
  const std::unique_ptr<File> file_;
  const std::uint64_t fingerprint_ = disk_.fingerprint(name);
  const std::uint64_t size_found_;
  std::uint64_t size_needed_ = 0;
  Slabs slabs_;
  ReadDelay read_delay_;
  SlowFailures slow_failures_;
  std::atomic<std::uint64_t> bytes_written_ = 0;
  std::atomic<bool> lacked_room_ = false;
  std::atomic<bool> force_failed_ = false;
};

}  // namespace strake::storage
