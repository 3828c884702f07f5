#include "store/page_view.hpp"

#include <array>
#include <bit>

#include "model/limits.hpp"

namespace strake {

void PageView::last_edits(Indexes& indexes) const {
  // Most pages have serials that are close together, and those need no sorting.
  constexpr Serial window = 64;
  const auto [least, most] = std::ranges::minmax(std::span(serials_, length_));
  if (most - least < window) {
    std::array<std::uint16_t, window> last;  // NOLINT(*-member-init): `edited` says which are set.
    std::uint64_t edited = 0;
    for (std::uint16_t index = 0; index < length_; ++index) {
      last[serials_[index] - least] = index;
      edited |= std::uint64_t{1} << (serials_[index] - least);
    }
    for (; edited != 0; edited &= edited - 1) indexes.push_back(last[std::countr_zero(edited)]);
    return;
  }
  for (std::size_t index = 0; index < length_; ++index) {
    indexes.push_back(std::uint64_t{serials_[index]} << 32 | index);
  }
  std::ranges::sort(indexes);
  auto kept = indexes.begin();
  for (auto next = indexes.begin(); next != indexes.end(); ++next) {
    const bool last = next + 1 == indexes.end() || next[1] >> 32 != *next >> 32;
    if (last) *kept++ = static_cast<std::uint32_t>(*next);
  }
  indexes.erase(kept, indexes.end());
}

void PageView::last_edits_in(const ObjectSet& serials, Indexes& indexes) const {
  last_edits(indexes);
  auto kept = indexes.begin();
  auto next = indexes.begin();
  for (const auto [first, last] : serials.ranges()) {
    for (; next != indexes.end() && serials_[*next] <= last; ++next) {
      if (serials_[*next] < first) continue;
      warm_one(edits_[*next]);
      *kept++ = *next;
    }
  }
  indexes.erase(kept, indexes.end());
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
