#include "serving/chain_hints.hpp"

#include <algorithm>

namespace strake::serving {
namespace {

constexpr std::size_t narrow = 4;

}  // namespace

std::size_t ChainHints::place_of(ObjectId first) const {
  constexpr std::uint64_t golden_ratio = 0x9e37'79b9'7f4a'7c15;
  const auto bits = static_cast<std::uint64_t>(first);
  return ((bits ^ (bits >> 29)) * golden_ratio >> 32) % rows_.size();
}

ChainHints::Links ChainHints::after(ObjectId first) const {
  const Row& row = rows_[place_of(first)];
  warm_one(row);
  Links links;
  if (row.first.load(std::memory_order_relaxed) != first) return links;
  for (const std::atomic<ObjectId>& link : row.later) {
    const ObjectId id = link.load(std::memory_order_relaxed);
    if (id == ObjectId{}) break;
    links.push_back(id);
  }
  return links;
}

void ChainHints::note(ObjectId first, std::span<const ObjectId> later) {
  Row& row = rows_[place_of(first)];
  row.first.store(first, std::memory_order_relaxed);
  for (std::size_t i = 0; i < length; ++i) {
    row.later[i].store(i < later.size() ? later[i] : ObjectId{}, std::memory_order_relaxed);
  }
}

void LevelWarmer::warm(Ids reached, Ids level) {
  const std::size_t first = level.data() - reached.data();
  if (start_ && first + level.size() <= *start_ + 1 + ChainHints::length) {
    const std::size_t link = first - *start_ - 1;
    if (link < hinted_.size() && hinted_[link] == level.front()) return;
    return source_.warm(level);
  }
  leave_hint(reached);
  source_.warm(level);
  narrow_levels_ = level.size() <= narrow ? narrow_levels_ + 1 : 0;
  if (hints_ == nullptr || narrow_levels_ < 2) return;
  start_ = first;
  hinted_ = hints_->after(level.front());
  source_.warm(Ids(hinted_.data(), hinted_.size()));
}

void LevelWarmer::leave_hint(Ids reached) {
  if (!start_) return;
  const Ids chain = reached.subspan(*std::exchange(start_, std::nullopt));
  const Ids later = chain.subspan(1, std::min(chain.size() - 1, ChainHints::length));
  // A walk that stopped early says nothing against the rest of the hint.
  const bool is_news = std::ranges::mismatch(later, hinted_).in1 != later.end();
  if (is_news && later.size() >= narrow) hints_->note(chain.front(), later);
}

}  // namespace strake::serving
