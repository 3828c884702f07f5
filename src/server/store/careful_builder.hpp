#pragma once
#include "store/contents.hpp"

namespace strake::storage {

// Builds images for the cleaner, on a disk whose reads may fail. Thread-safe.
//
// Such an error may pass, whereas a remnant that takes an image's place is there for good. So the
// page is reported as damaged, which lets another member mend it, and is tried again each second.
// It is given up after a minute, even if commits must wait meanwhile, and never while the disk
// fails other reads too.
class CarefulBuilder {
 public:
  struct Built {
    std::vector<Image> images;
    bool complete = true;  // False if any was left out for a read that failed.
  };

  explicit CarefulBuilder(Contents& contents) : contents_(contents) {}

  [[nodiscard]] Built build(std::vector<Recipe> recipes);

 private:
  struct Failure {
    Location location;
    Time first;
    Time last;
  };

  // Each says whether the recipes can now be built.
  [[nodiscard]] bool read_together(std::span<Recipe> recipes);
  [[nodiscard]] bool read_alone(Recipe& recipe);
  [[nodiscard]] std::optional<Failure> failure_at(const ImageAddress& address) const;

  Contents& contents_;
  mutable Latch latch_;
  HashMap<PageId, Failure> failures_ STRAKE_GUARDED_BY(latch_);
};

}  // namespace strake::storage
