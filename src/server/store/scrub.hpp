#pragma once
#include "model/remnant.hpp"
#include "store/pages/page_file.hpp"
#include "store/scrub_step.hpp"

namespace strake::storage {

class Contents;

// Finds the page images that have rotted on the disk, and puts good ones in their place.
// One thread at a time may take steps; any may call the rest.
class Scrub {
 public:
  explicit Scrub(Contents& contents);

  // Takes a step if the last was long enough ago.
  void step_if_due(bool disk_is_quick);
  // As in Store.
  ScrubStep step(std::size_t images);
  [[nodiscard]] std::optional<Remnant> remnant(PageId page);
  [[nodiscard]] bool repair(PageId page, const Page& copy, CommitNumber as_of);

  [[nodiscard]] std::uint64_t bytes_read() const { return bytes_read_; }
  [[nodiscard]] std::uint64_t images_mended() const { return images_mended_; }

 private:
  [[nodiscard]] std::vector<ImageAddress> next_images(std::size_t most);
  // Nothing for an image that the disk cannot give.
  [[nodiscard]] std::vector<std::optional<Page>> read(std::span<const ImageAddress> addresses);
  void judge(const ImageAddress& address, std::optional<Page> found);
  [[nodiscard]] Image newest_image(PageId page);
  [[nodiscard]] bool write(const Image& image);

  const Disk& disk_;
  Contents& contents_;
  // Picks where passes begin, so that frequent restarts leave no page unread.
  const std::uint64_t seed_;
  Time due_;
  std::vector<ExtentIndex> extents_;  // Of this pass.
  std::uint64_t pages_passed_ = 0;
  std::atomic<std::uint64_t> bytes_read_ = 0;
  std::atomic<std::uint64_t> images_mended_ = 0;
};

}  // namespace strake::storage
