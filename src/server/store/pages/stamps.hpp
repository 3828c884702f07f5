#pragma once
#include "model/page.hpp"

namespace strake::storage {

// For every serial of one version of a page, the last commit that wrote or erased it. A stamp may
// be later than the truth, but never earlier. Immutable, cheap to copy, and in memory only.
//
// Serials are kept in runs of equal age, counted back from the version's own commit.
class Stamps {
 public:
  // The serials that one commit changed.
  struct Change {
    CommitNumber commit = 0;
    ObjectSet serials;
  };

  // All that is known of an image from the disk: nothing in it is later than its commit.
  Stamps() = default;

  // These are of the version at `own`. Gives those of `page`, which `changes` made from it.
  [[nodiscard]] Stamps after(CommitNumber own, std::span<const Change> changes,
                             const Page& page) const;
  [[nodiscard]] ObjectSet later_than(CommitNumber since, CommitNumber own) const;
  [[nodiscard]] const Buffer& encoded() const { return runs_; }

 private:
  Buffer runs_;
};

}  // namespace strake::storage
