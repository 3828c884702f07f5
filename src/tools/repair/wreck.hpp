#pragma once
#include "repair/copies.hpp"

namespace strake::repair {

// The database as it would be if its damaged pages were given up.
class Wreck {
 public:
  Wreck(Store& store, const Remnants& damaged) : store_(store), damaged_(damaged) {}

  [[nodiscard]] const Remnants& damaged() const { return damaged_; }
  [[nodiscard]] Page page(PageId id) const {
    const auto left = damaged_.find(id);
    return left != damaged_.end() ? left->second.objects : store_.read(id, state_, true);
  }
  [[nodiscard]] FileId file_of(PageId page) const { return extents_.at(extent_of(page)).file; }

  // Calls `visit(PageId)` for each page that has been handed out to a file that is `wanted`.
  // The revisions' page is left out: it is no tree's, and the store has its records elsewhere too.
  template <class Wanted, class Visit>
  void for_each_page(Wanted wanted, Visit visit) const {
    for (PageId first = 0; const Extent& extent : extents_) {
      for (PageId i = 0; wanted(extent.file) && i < extent.pages; ++i) {
        if (first + i != revisions_page) visit(first + i);
      }
      first += extent_pages;
    }
  }

 private:
  Store& store_;
  const Remnants& damaged_;
  const Snapshot state_ = store_.newest();
  const std::vector<Extent> extents_ = store_.recovered_extents();
};

}  // namespace strake::repair
