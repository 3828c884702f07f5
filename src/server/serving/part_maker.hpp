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

  // Some objects of a page, which have been found and are yet to be copied.
  struct Choice {
    const Page* whole = nullptr;  // In place of the rest, if they are all of one image.
    std::size_t first = 0;        // In `objects_`.
    std::size_t count = 0;
    std::size_t bytes = 0;  // The part has at least so many.
  };

  // The choice is good for as long as `page` is.
  [[nodiscard]] Choice choose(const PageView& page, const ObjectSet& serials) {
    if (const Page* whole = page.flat(); whole != nullptr && serials.is_all()) {
      return {.whole = whole, .bytes = whole->size()};
    }
    Choice choice{.first = objects_.size()};
    page.for_each_in(serials, [&](const Object& object) {
      objects_.push_back(object);
      choice.bytes += Page::footprint(object.bytes.size());
    });
    choice.count = objects_.size() - choice.first;
    return choice;
  }
  // Starts loading the objects. Call it for several choices before making their parts.
  void warm(const Choice& choice) const {
    if (choice.whole != nullptr) strake::warm(choice.whole->encoded().bytes());
    for (const Object& object : objects_of(choice)) strake::warm(object.bytes, 256);
  }
  // Frees the room of the latest choice.
  void forget(const Choice& latest) {
    if (latest.whole == nullptr) objects_.resize(latest.first);
  }
  [[nodiscard]] Page make(const Choice& choice) {
    if (choice.whole != nullptr) return *choice.whole;
    return Page::build(objects_of(choice), room_);
  }

  [[nodiscard]] Page select(const PageView& page, const ObjectSet& serials) {
    const Choice choice = choose(page, serials);
    Page part = make(choice);
    forget(choice);
    return part;
  }

 private:
  [[nodiscard]] std::span<const Object> objects_of(const Choice& choice) const {
    return {objects_.data() + choice.first, choice.count};
  }

  std::span<std::byte> room_;
  SmallVector<Object, 512> objects_;
};

}  // namespace strake::serving
