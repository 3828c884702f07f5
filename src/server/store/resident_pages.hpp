#pragma once
#include <forward_list>

#include "store/pages/page_builder.hpp"
#include "store/store.hpp"

namespace strake {

// Reads the pages of one state that need no disk, for one thread. A page's newest version takes no
// latch, allocation or count of owners, and two memory misses before its objects.
//
// Its images are borrowed. While it lives the store frees none, so it must not wait for anything.
class ResidentPages {
 public:
  // `state` must outlive it. A `bulk` read leaves the cache as it is.
  ResidentPages(Store& store, const Snapshot& state, bool bulk);

  // Each starts one of those misses. Call the first for several pages, and then the second.
  void warm(PageId page) const { reader_.warm(page); }
  void warm_image(PageId page) const { reader_.warm_image(page); }

  // Null if the page must be read from the disk. Throws SnapshotExpired.
  [[nodiscard]] const storage::Image* find(PageId page) {
    const storage::CachedImage* cached = reader_.current(page, state_.commit());
    if (cached == nullptr || state_.expired()) return build(page);
    if (!bulk_) cached->touch();
    return &cached->image;
  }

 private:
  [[nodiscard]] const storage::Image* build(PageId page) {
    auto image = builder_.try_build(page, state_, bulk_);
    return image ? &built_.emplace_front(std::move(*image)) : nullptr;
  }

  const storage::PageIndex::Reader reader_;
  storage::PageBuilder& builder_;
  const Snapshot& state_;
  const bool bulk_;
  std::forward_list<storage::Image> built_;
};

}  // namespace strake
