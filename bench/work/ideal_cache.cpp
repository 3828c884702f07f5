#include "bench/work/ideal_cache.hpp"

#include <utility>

namespace strake::bench {

std::size_t IdealCache::take(const Sighting& seen) {
  const auto [place, is_new] = held_.try_emplace(seen.object);
  const Held before = std::exchange(place->second, {seen.checksum, seen.size, !is_new});
  if (is_new) clock_.push_back(seen.object);
  for (bytes_ = bytes_ + seen.size - before.size; bytes_ > capacity_; clock_.pop_front()) {
    const auto oldest = held_.find(clock_.front());
    if (std::exchange(oldest->second.used, false)) {
      clock_.push_back(oldest->first);
    } else {
      bytes_ -= oldest->second.size;
      held_.erase(oldest);
    }
  }
  const bool lacked = seen.use == Sighting::read && (is_new || before.checksum != seen.checksum);
  return lacked ? seen.size : 0;
}

}  // namespace strake::bench
