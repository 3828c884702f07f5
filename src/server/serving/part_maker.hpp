#pragma once
#include <array>

#include "store/page_view.hpp"

namespace strake::serving {

// Copies objects out of the store's pages, into the parts that one reply sends.
class PartMaker {
 public:
  // Enough for all but bulk replies, and small enough to stay in a processor's cache.
  struct Memory {
    alignas(64) std::array<std::byte, std::size_t{64} << 10> bytes;
  };

  // Each part has memory of its own.
  PartMaker() = default;
  // Parts borrow `memory` for as long as it lasts, so it must outlive them.
  explicit PartMaker(Memory& memory) : room_(memory.bytes) {}

  [[nodiscard]] Page select(const PageView& page, const ObjectSet& serials) {
    if (page.flat() != nullptr && serials.is_all()) return page.build();
    objects_.clear();
    page.for_each_in(serials, [this](const Object& object) { objects_.push_back(object); });
    return Page::build({objects_.data(), objects_.size()}, room_);
  }

 private:
  std::span<std::byte> room_;
  SmallVector<Object, 64> objects_;
};

}  // namespace strake::serving
