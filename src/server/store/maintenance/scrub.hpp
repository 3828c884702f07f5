#pragma once
#include "store/state/checkpoints.hpp"
#include "store/state/contents.hpp"

namespace strake::storage {

struct Scrubbed {
  std::size_t pages = 0;  // That had any image.
  bool outage = false;    // Some of them may not have been read.
};

// Reads the stored images of these pages, and lists the damaged.
[[nodiscard]] Scrubbed scrub_pages(Contents& contents, PageId first, PageId count);

// Reads every page's stored image over and over, slowly, so that rot in a page that nobody uses is
// found while a backup still has it. One thread at a time may step.
class Scrub {
 public:
  // It goes round at least once in each `period`, unless that would keep the disk busy. It goes on
  // from where the root says, and makes up for the time since.
  Scrub(const Disk& disk, Contents& contents, Checkpoints& checkpoints, Duration period);

  // Checks the next few pages, if they are due.
  void step();
  [[nodiscard]] std::uint64_t pages_checked() const { return pages_checked_; }

 private:
  [[nodiscard]] std::int64_t steps_per_lap() const;
  [[nodiscard]] Duration between_steps() const;
  [[nodiscard]] PageId first_page(std::size_t step) const;
  void check_next();
  void note_progress();

  const Disk& disk_;
  Contents& contents_;
  Checkpoints& checkpoints_;
  const Duration period_;
  std::vector<ExtentIndex> lap_;
  std::size_t steps_taken_ = 0;  // In this lap.
  Time due_;
  Time rested_;
  std::atomic<std::uint64_t> pages_checked_ = 0;
};

}  // namespace strake::storage
