#pragma once
#include "base/containers.hpp"
#include "model/page.hpp"

namespace strake {

// A page that is being put together from stretches of other pages and from single objects, in
// ascending order of serial. A stretch costs one copy, however many objects it has. All that it is
// given must outlast it.
class Splice {
 public:
  // The objects of `page` from index `first` up to `end`.
  void add(const Page& page, std::size_t first, std::size_t end);
  void add(const Object& object) { pieces_.push_back({.object = object}); }
  // What `one` has in `own`, and `other` in `theirs`. The two sets share no serial.
  void add_both(const Page& one, const ObjectSet& own, const Page& other, const ObjectSet& theirs);
  // Takes what `rest` has below `serial`. It removes the object with that serial, and gives it.
  std::optional<Object> take_until(Serial serial, Splice& rest);
  void take_all(Splice& rest);
  void clear();

  [[nodiscard]] Page finish() const;
  // As `page = finish()`. But if nobody shares the page's image, and the stretches that come from
  // it stay where they are, only the other pieces are copied, into that image.
  void finish_into(Page& page) const;

 private:
  struct Piece {
    const Page* page = nullptr;  // Null for a single object.
    std::uint32_t first = 0;
    std::uint32_t end = 0;
    Object object;  // Of a stretch, only the serial of its last.

    [[nodiscard]] std::size_t count() const { return page != nullptr ? end - first : 1; }
    // With padding, and without slots.
    [[nodiscard]] std::size_t bytes() const;
  };

  [[nodiscard]] std::size_t count() const;
  [[nodiscard]] bool has_stubs() const;
  [[nodiscard]] bool has_layout_of(const Page& page) const;
  // Leaves out the stretches of `in_place`.
  void write(std::byte* image, const Page* in_place) const;

  SmallVector<Piece, 32> pieces_;
  std::size_t taken_ = 0;  // By another splice, from the front.
};

}  // namespace strake
