#include "store/page_view.hpp"

#include <array>
#include <bit>

#include "model/limits.hpp"

namespace strake {

// Most serials of a page are close together. A table finds their last edits with no sorting and no
// branch that is hard to predict.
void PageView::last_edits_in(const ObjectSet& serials, Indexes& indexes) const {
  constexpr Serial window = 64;
  const std::span all(serials_, length_);
  const Serial lowest = serials.ranges().front().first;
  const Serial highest = serials.ranges().back().last;
  Serial nearest = std::numeric_limits<Serial>::max();  // Lower serials wrap around, and are far.
  for (const Serial serial : all) nearest = std::min(nearest, serial - lowest);
  if (nearest > highest - lowest) return;

  const Serial least = lowest + nearest;
  const Serial reach = highest - least;
  std::array<std::uint16_t, window + 1>
      last;  // NOLINT(*-member-init): `edited` says which are set.
  std::uint64_t edited = 0;
  unsigned beyond = 0;
  for (std::uint16_t index = 0; index < length_; ++index) {
    const Serial distance = all[index] - least;
    const unsigned wanted = distance <= reach ? 1 : 0;
    const unsigned near = distance < window ? wanted : 0;
    last[std::min(distance, window)] = index;
    edited |= std::uint64_t{near} << distance % window;
    beyond |= wanted - near;
  }

  const ObjectSet::Range* range = serials.ranges().begin();
  const auto offer = [&](std::uint16_t index) {
    while (range->last < all[index]) ++range;
    if (all[index] < range->first) return;
    warm_one(edits_[index]);
    indexes.push_back(index);
  };
  for (; edited != 0; edited &= edited - 1) offer(last[std::countr_zero(edited)]);
  if (beyond == 0) return;

  SmallVector<std::uint64_t, 128> far;  // Each is a serial and an index.
  for (std::uint16_t index = 0; index < length_; ++index) {
    const Serial distance = all[index] - least;
    if (distance >= window && distance <= reach)
      far.push_back(std::uint64_t{distance} << 16 | index);
  }
  std::ranges::sort(far);
  for (auto next = far.begin(); next != far.end(); ++next) {
    if (next + 1 == far.end() || next[1] >> 16 != *next >> 16)
      offer(static_cast<std::uint16_t>(*next));
  }
}

std::size_t PageView::count_in(const ObjectSet& serials) const {
  if (!reshaped_) return image_->count_in(serials);
  std::size_t count = 0;
  for_each_in(serials, [&](const Object& /*object*/) { ++count; });
  return count;
}

Page PageView::build() const {
  if (length_ == 0) return *image_;
  strake::warm(image_->encoded().bytes(), limits::page);
  return select(ObjectSet::all());
}

Page PageView::select(const ObjectSet& serials) const {
  if (length_ == 0) return image_->select(serials);
  SmallVector<Object, 64> some;
  for_each_in(serials, [&](const Object& object) {
    strake::warm(object.bytes, 256);
    some.push_back(object);
  });
  return Page::build({some.data(), some.size()});
}

}  // namespace strake
