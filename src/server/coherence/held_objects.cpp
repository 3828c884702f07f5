#include "coherence/held_objects.hpp"

#include <algorithm>

#include "base/buffer.hpp"

namespace strake::coherence {

std::size_t HeldObjects::size_of(const ObjectSet& objects) {
  std::size_t marks = 0;
  for (const auto [first, last] : objects.ranges()) marks += 1 + ((last - first) / Mark::longest);
  return marks;
}

std::span<const HeldObjects::Mark> HeldObjects::marks_of(Place place) const {
  const auto first = std::ranges::lower_bound(marks_, place, {}, &Mark::place);
  return {first, std::find_if(first, marks_.end(), [&](Mark mark) { return mark.place != place; })};
}

ObjectSet HeldObjects::of(Place place) const {
  ObjectSet objects;
  for (const Mark mark : marks_of(place)) objects.add(mark.range());
  return objects;
}

bool HeldObjects::meet(Place place, const ObjectSet& objects) const {
  return std::ranges::any_of(marks_of(place), [&](Mark mark) {
    const auto& ranges = objects.ranges();
    const auto* next = std::ranges::lower_bound(ranges, mark.first, {}, &ObjectSet::Range::last);
    return next != ranges.end() && next->first <= mark.range().last;
  });
}

void HeldObjects::set(Place place, const ObjectSet& objects) {
  const std::span<const Mark> old = marks_of(place);
  const std::ptrdiff_t at = old.data() - marks_.data();
  const std::size_t count = size_of(objects);
  const std::size_t total = marks_.size() - old.size() + count;
  if (count < old.size()) {
    marks_.erase(marks_.begin() + at, marks_.begin() + at + std::ssize(old.subspan(count)));
    if (total <= marks_.capacity() / 2) marks_.shrink_to_fit();
  } else {
    // Doubling would leave a third of a large table unused.
    if (total > marks_.capacity()) marks_.reserve(total + (total / 8));
    marks_.insert(marks_.begin() + at, total - marks_.size(), Mark{});
  }
  auto mark = marks_.begin() + at;
  for (const auto [first, last] : objects.ranges()) {
    for (std::uint64_t from = first; from <= last; from += Mark::longest) {
      *mark++ = {static_cast<Serial>(from),
                 static_cast<std::uint16_t>(std::min(last - from, Mark::longest - 1)),
                 static_cast<std::uint16_t>(place)};
    }
  }
}

void HeldObjects::renumber(std::span<const Place> moved) {
  for (Mark& mark : marks_) mark.place = static_cast<std::uint16_t>(moved[mark.place]);
}

void HeldObjects::warm() const { strake::warm(std::as_bytes(std::span(marks_)), 512); }

}  // namespace strake::coherence
