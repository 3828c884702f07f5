#include "coherence/held_objects.hpp"

#include <algorithm>
#include <bit>

#include "base/buffer.hpp"

namespace strake::coherence {
namespace {

// A bit for each serial, modulo 64. Ranges that have no bit in common share no serial.
std::uint64_t bits_of(ObjectSet::Range range) {
  return std::rotl(~std::uint64_t{0} >> (63 - std::min<Serial>(range.last - range.first, 63)),
                   static_cast<int>(range.first % 64));
}

}  // namespace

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

HeldObjects::Places HeldObjects::holders_of(const ObjectSet& objects) const {
  const auto& ranges = objects.ranges();
  std::uint64_t wanted = 0;
  for (const ObjectSet::Range range : ranges) wanted |= bits_of(range);
  Places holders;
  for (const Mark mark : marks_) {
    if ((bits_of(mark.range()) & wanted) == 0) continue;
    if (!holders.empty() && holders.back() == mark.place) continue;
    const auto* next = std::ranges::lower_bound(ranges, mark.first, {}, &ObjectSet::Range::last);
    if (next != ranges.end() && next->first <= mark.range().last) holders.push_back(mark.place);
  }
  return holders;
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
