#include "engine/siblings.hpp"

#include <limits>

#include "base/probe.hpp"

namespace strake::client {
namespace {

// These bound the time that a miss spends in the cache, and the size of its request.
constexpr std::size_t most_misses = 16;
constexpr std::size_t most_bytes_walked = 512 * limits::kib;
constexpr std::size_t most_siblings = 2048;
// A walk can cost more than a round trip, so after a few in vain they are made only now and then.
constexpr std::size_t eager_walks = 4;
constexpr std::size_t misses_for_a_walk = 8;

}  // namespace

std::vector<ObjectId> Siblings::on_miss(ObjectId missed, const Holdings& holdings,
                                        PageId page_limit) {
  const bool came_back = std::ranges::count(edge_, missed) > 0;
  edge_.clear();
  in_vain_ = came_back ? 0 : in_vain_ + 1;
  if (!misses_.empty() && (in_vain_ <= eager_walks || in_vain_ % misses_for_a_walk == 0)) {
    probe<"edge of the misses sought">();
    const std::vector<ObjectId> from(misses_.begin(), misses_.end());
    // Pointers back to parents would lead on through the whole cache.
    const std::size_t bytes = std::min(reach_, most_bytes_walked);
    const Frontier frontier =
        find_frontier(holdings, from, std::numeric_limits<std::uint32_t>::max(), bytes, page_limit);
    for (const protocol::Lead& lead : frontier.leads) {
      if (lead.id != missed && edge_.size() < most_siblings) edge_.push_back(lead.id);
    }
  }
  if (misses_.size() == most_misses) misses_.erase(misses_.begin());
  misses_.push_back(missed);
  if (!came_back) return {};
  probe<"siblings of a miss guessed">();
  return edge_;
}

}  // namespace strake::client
