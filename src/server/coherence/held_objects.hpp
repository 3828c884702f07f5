#pragma once
#include <cstdint>
#include <span>
#include <vector>

#include "model/object_set.hpp"

namespace strake::coherence {

// The serials that the narrow copies of one page hold, present or absent. A holder is known by its
// place in the page's run. All lie in one array, since a commit to the page asks about each.
class HeldObjects {
 public:
  using Place = std::uint32_t;
  static constexpr Place places = 1 << 16;

  // The memory that a set takes, in the units of size().
  [[nodiscard]] static std::size_t size_of(const ObjectSet& objects);
  [[nodiscard]] std::size_t size() const { return marks_.size(); }

  [[nodiscard]] ObjectSet of(Place place) const;
  // The holders of any of `objects`, ascending.
  using Places = FlatVector<Place, 8>;
  [[nodiscard]] Places holders_of(const ObjectSet& objects) const;
  void set(Place place, const ObjectSet& objects);
  // Each holder moves to `moved[place]`. That keeps their order.
  void renumber(std::span<const Place> moved);
  void warm() const;

 private:
  // A range of serials. A longer one takes several marks.
  struct Mark {
    static constexpr std::uint64_t longest = 1 << 16;

    Serial first = 0;
    std::uint16_t further = 0;
    std::uint16_t place = 0;

    [[nodiscard]] ObjectSet::Range range() const { return {first, first + further}; }
  };

  [[nodiscard]] std::span<const Mark> marks_of(Place place) const;

  std::vector<Mark> marks_;  // By place, and then by serial.
};

}  // namespace strake::coherence
