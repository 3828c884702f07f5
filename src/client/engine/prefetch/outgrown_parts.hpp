#pragma once
#include <algorithm>
#include <utility>
#include <vector>

#include "base/containers.hpp"
#include "engine/cache/part.hpp"

namespace strake::client {

// Finds the pages that one transaction is collecting a few objects at a time. Each addition builds
// a new image, and the old one may have to be kept, so that would cost the square of the page.
class OutgrownParts {
 public:
  // The transaction has replaced `older` with a part that is still not the whole page.
  void note(PageId page, const Part& older) {
    Waste& waste = wastes_[page];
    waste.bytes += older.image.size();
    if (++waste.images < least_images || waste.bytes < older.page_size / 4) return;
    if (!std::exchange(waste.listed, true)) pages_.push_back(page);
  }

  [[nodiscard]] bool empty() const { return pages_.empty(); }
  // Those that had better be fetched whole, ascending.
  [[nodiscard]] std::vector<PageId> take() {
    for (const PageId page : pages_) wastes_.erase(page);
    std::ranges::sort(pages_);
    return std::exchange(pages_, {});
  }

 private:
  static constexpr unsigned least_images = 3;

  struct Waste {
    std::size_t bytes = 0;
    unsigned images = 0;
    bool listed = false;
  };

  HashMap<PageId, Waste> wastes_;
  std::vector<PageId> pages_;
};

}  // namespace strake::client
