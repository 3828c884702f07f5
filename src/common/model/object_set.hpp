#pragma once
#include <algorithm>
#include <limits>
#include <optional>

#include "base/flat_vector.hpp"
#include "model/address.hpp"

namespace strake {

// Some of a page's serials, present or absent, as ascending ranges with gaps between them.
class ObjectSet {
 public:
  struct Range {
    Serial first = 0;
    Serial last = 0;
    bool operator==(const Range&) const = default;
  };
  using Ranges = FlatVector<Range, 4>;

  ObjectSet() = default;
  explicit ObjectSet(Serial serial) { ranges_.push_back({serial, serial}); }
  [[nodiscard]] static ObjectSet all() {
    ObjectSet set;
    set.ranges_.push_back(everything);
    return set;
  }

  void add(Range range) {
    if (ranges_.empty() || well_before(ranges_.back(), range)) return ranges_.push_back(range);
    if (ranges_.back().first > range.first) return insert(range);
    ranges_.back().last = std::max(ranges_.back().last, range.last);
  }
  void add(Serial serial) { add(Range{serial, serial}); }
  void add(const ObjectSet& other);
  void remove(Range range);
  void clear() { ranges_.clear(); }
  void reserve(std::size_t ranges) { ranges_.reserve(ranges); }

  [[nodiscard]] bool empty() const { return ranges_.empty(); }
  [[nodiscard]] bool is_all() const { return ranges_.size() == 1 && ranges_[0] == everything; }
  [[nodiscard]] bool contains(Serial serial) const { return contains(Range{serial, serial}); }
  [[nodiscard]] bool contains(Range wanted) const {
    if (ranges_.empty()) return false;
    // The search has no branch on the serials, since a tree's are hashes and defeat prediction.
    const Range* found = ranges_.data();
    for (std::size_t span = ranges_.size(); span > 1; span -= span / 2) {
      found += found[span / 2].first <= wanted.first ? span / 2 : 0;
    }
    return found->first <= wanted.first && wanted.last <= found->last;
  }
  [[nodiscard]] bool contains(const ObjectSet& other) const;
  // The lowest serial that is in both sets.
  [[nodiscard]] std::optional<Serial> overlap(const ObjectSet& other) const;
  [[nodiscard]] ObjectSet without(const ObjectSet& other) const;
  [[nodiscard]] ObjectSet within(const ObjectSet& other) const;
  [[nodiscard]] const Ranges& ranges() const { return ranges_; }
  bool operator==(const ObjectSet&) const = default;

  [[nodiscard]] const Ranges& encoded() const { return ranges_; }
  [[nodiscard]] static ObjectSet parse(Ranges ranges);  // Throws Malformed.

 private:
  static constexpr Range everything{0, std::numeric_limits<Serial>::max()};

  // Whether at least one serial lies between the two.
  static bool well_before(Range low, Range high) {
    return std::uint64_t{low.last} + 1 < high.first;
  }
  void insert(Range range);

  Ranges ranges_;
};

[[nodiscard]] inline std::uint64_t count_of(const ObjectSet& objects) {
  std::uint64_t count = 0;
  for (const auto [first, last] : objects.ranges()) count += std::uint64_t{last} - first + 1;
  return count;
}

// Calls `each(ObjectId)` for every serial in the set.
template <class Each>
void for_each_id(PageId page, const ObjectSet& serials, Each each) {
  for (const auto [first, last] : serials.ranges()) {
    for (std::uint64_t serial = first; serial <= last; ++serial) {
      each(object_id(page, static_cast<Serial>(serial)));
    }
  }
}

}  // namespace strake
