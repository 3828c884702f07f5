#pragma once
#include <forward_list>

#include "store/resident_pages.hpp"

namespace strake::serving {

// The pages of one state, for one reply. What it gives stays valid for as long as it lives.
class PageSource {
 public:
  // One that will never wait for the disk borrows its pages from the store, which costs less.
  PageSource(Store& store, const Snapshot& state, bool bulk, bool may_wait)
      : store_(store), state_(state), bulk_(bulk) {
    if (!may_wait) resident_.emplace(store, state, bulk);
  }

  [[nodiscard]] bool may_wait() const { return !resident_; }

  // A page lies behind two memory misses, and these start one each. Call the first for several
  // pages and then the second, and their misses overlap.
  void warm(PageId page) const {
    if (resident_) resident_->warm(page);
  }
  void warm_image(PageId page) const {
    if (resident_) resident_->warm_image(page);
  }

  // Null if it is only on the disk.
  [[nodiscard]] const Page* find(PageId page);
  // Only if it may wait. Throws an Error if one cannot be read.
  [[nodiscard]] std::vector<const Page*> read(std::span<const PageId> pages);

  // These two need no page.
  [[nodiscard]] CommitNumber version(PageId page) const;
  [[nodiscard]] ObjectSet changed_since(PageId page, CommitNumber since) const;

 private:
  Store& store_;
  const Snapshot& state_;
  const bool bulk_;
  std::optional<ResidentPages> resident_;
  std::forward_list<Page> kept_;
};

}  // namespace strake::serving
