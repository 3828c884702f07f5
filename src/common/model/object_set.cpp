#include "model/object_set.hpp"

#include <algorithm>

#include "base/codec.hpp"

namespace strake {

void ObjectSet::insert(Range range) {
  const auto [first, last] = std::ranges::equal_range(ranges_, range, well_before);
  if (first != last) {
    range = {std::min(first->first, range.first), std::max((last - 1)->last, range.last)};
  }
  ranges_.replace(first, last, {&range, 1});
}

void ObjectSet::add(const ObjectSet& other) {
  if (other.empty()) return;
  if (empty()) {
    ranges_ = other.ranges_;
    return;
  }
  if (other.ranges_.size() == 1) return add(other.ranges_.front());
  FlatVector<Range, 32> both;
  both.resize(ranges_.size() + other.ranges_.size());
  std::ranges::merge(ranges_, other.ranges_, both.begin(), {}, &Range::first, &Range::first);
  clear();
  for (const Range range : both) add(range);
}

void ObjectSet::remove(Range range) {
  const auto before = [](Range low, Range high) { return low.last < high.first; };
  const auto [first, last] = std::ranges::equal_range(ranges_, range, before);
  if (first == last) return;
  Ranges rest;
  if (first->first < range.first) rest.push_back({first->first, range.first - 1});
  if ((last - 1)->last > range.last) rest.push_back({range.last + 1, (last - 1)->last});
  ranges_.replace(first, last, rest);
}

bool ObjectSet::contains(const ObjectSet& other) const {
  return std::ranges::all_of(other.ranges_, [&](Range range) { return contains(range); });
}

std::optional<Serial> ObjectSet::overlap(const ObjectSet& other) const {
  const Range* mine = ranges_.begin();
  const Range* theirs = other.ranges_.begin();
  while (mine != ranges_.end() && theirs != other.ranges_.end()) {
    if (mine->last < theirs->first) {
      mine = std::ranges::lower_bound(mine + 1, ranges_.end(), theirs->first, {}, &Range::last);
    } else if (theirs->last < mine->first) {
      theirs =
          std::ranges::lower_bound(theirs + 1, other.ranges_.end(), mine->first, {}, &Range::last);
    } else {
      return std::max(mine->first, theirs->first);
    }
  }
  return std::nullopt;
}

ObjectSet ObjectSet::without(const ObjectSet& other) const {
  ObjectSet rest;
  const Range* cut = other.ranges_.begin();
  for (const auto [first, last] : ranges_) {
    while (cut != other.ranges_.end() && cut->last < first) ++cut;
    std::uint64_t from = first;
    for (const Range* next = cut; next != other.ranges_.end() && next->first <= last; ++next) {
      if (next->first > from) rest.ranges_.push_back({static_cast<Serial>(from), next->first - 1});
      from = std::uint64_t{next->last} + 1;
    }
    if (from <= last) rest.ranges_.push_back({static_cast<Serial>(from), last});
  }
  return rest;
}

ObjectSet ObjectSet::within(const ObjectSet& other) const {
  ObjectSet common;
  const Range* mine = ranges_.begin();
  const Range* theirs = other.ranges_.begin();
  while (mine != ranges_.end() && theirs != other.ranges_.end()) {
    const Range both{std::max(mine->first, theirs->first), std::min(mine->last, theirs->last)};
    if (both.first <= both.last) common.ranges_.push_back(both);
    ++(mine->last < theirs->last ? mine : theirs);
  }
  return common;
}

ObjectSet ObjectSet::parse(Ranges ranges) {
  for (std::size_t i = 0; i < ranges.size(); ++i) {
    if (ranges[i].first > ranges[i].last || (i > 0 && !well_before(ranges[i - 1], ranges[i]))) {
      throw Malformed("its ranges of objects are out of order");
    }
  }
  ObjectSet set;
  set.ranges_ = std::move(ranges);
  return set;
}

}  // namespace strake
