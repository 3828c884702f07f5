#pragma once
#include <forward_list>

#include "store/page_view.hpp"
#include "store/store.hpp"

namespace strake {

// Lends the pages of one state that are in memory, usually with no lock and no copy. What it gives
// is valid for as long as it lives. It holds a ReadGuard, so keep it briefly, and never while
// waiting.
class PageReader {
 public:
  // A `bulk` reader leaves the cache as it is.
  PageReader(Store& store, const Snapshot& state, bool bulk)
      : store_(store), guard_(store.guard()), state_(state), bulk_(bulk) {}

  // Nothing if it takes the disk. The page is whole. Throws SnapshotExpired.
  [[nodiscard]] std::optional<PageView> find(PageId page);
  // Starts the memory misses of finding and reading the objects, each step for all of them before
  // the next. It changes nothing, and any id will do.
  void warm(std::span<const ObjectId> ids) const;
  // The size of the images that it holds itself, because their versions were not live.
  [[nodiscard]] std::size_t built_bytes() const { return built_bytes_; }

 private:
  Store& store_;
  const ReadGuard guard_;
  const Snapshot& state_;
  const bool bulk_;
  std::forward_list<Page> built_;
  std::size_t built_bytes_ = 0;
};

}  // namespace strake
