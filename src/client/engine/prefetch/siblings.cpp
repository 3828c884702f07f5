#include "engine/prefetch/siblings.hpp"

#include "base/probe.hpp"

namespace strake::client {
namespace {

// These bound the time that a miss spends in the cache, and the size of its request.
constexpr std::size_t most_misses = 16;
constexpr std::size_t most_bytes_walked = 512 * limits::kib;
constexpr std::size_t most_bytes_walked_on = 2 * limits::mib;  // By a walk that has paid so far.
constexpr std::size_t most_siblings = 4096;
constexpr std::size_t most_edge = 4 * most_siblings;
// A walk can cost more than a round trip, so after a few in vain they are made only now and then.
constexpr std::size_t eager_walks = 4;
constexpr std::size_t misses_for_a_walk = 8;

}  // namespace

bool Siblings::is_at_edge(ObjectId id) const {
  return std::ranges::count(walk_.edge(), id, &protocol::Lead::id) > 0;
}

void Siblings::note_hint(std::span<const ObjectId> ids, std::size_t bytes) {
  for (const ObjectId id : ids) walk_.add(id);
  unwalked_ += bytes;
  in_vain_ = 0;
  widened_ = true;
}

std::vector<ObjectId> Siblings::on_miss(ObjectId missed, const Holdings& holdings,
                                        PageId page_limit) {
  bool came_back = is_at_edge(missed);
  in_vain_ = came_back ? 0 : in_vain_ + 1;
  // Pointers back to parents would lead on through the whole cache, so it walks only as far as
  // the transaction has been sent.
  if (in_vain_ > eager_walks) {
    walk_ = {};
    unwalked_ = std::min(unwalked_, most_bytes_walked);
  }
  if ((!misses_.empty() || widened_) &&
      (in_vain_ <= eager_walks || in_vain_ % misses_for_a_walk == 0)) {
    probe<"edge of the misses sought">();
    for (const ObjectId id : misses_) walk_.add(id);
    const std::size_t bytes = std::min(unwalked_, most_bytes_walked_on);
    unwalked_ -= bytes - walk_.go_on(holdings, bytes, most_edge, page_limit);
    came_back |= widened_ && is_at_edge(missed);
  }
  if (misses_.size() == most_misses) misses_.erase(misses_.begin());
  misses_.push_back(missed);
  widened_ = came_back;
  if (!came_back) return {};
  probe<"siblings of a miss guessed">();
  in_vain_ = 0;
  std::vector<ObjectId> siblings;
  for (const protocol::Lead& lead : walk_.edge()) {
    if (lead.id != missed && siblings.size() < most_siblings) siblings.push_back(lead.id);
  }
  return siblings;
}

}  // namespace strake::client
