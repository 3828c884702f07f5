#include "core/locks/sole_holds.hpp"

#include <algorithm>

#include "base/steps.hpp"

namespace strake::core {
namespace {

// Each grant copies those of the one before.
constexpr std::size_t most_ranges_copied = 32;

ObjectSet set_of(std::span<const ObjectSet::Range> ranges) {
  ObjectSet set;
  for (const ObjectSet::Range range : ranges) set.add(range);
  return set;
}

bool covers(std::span<const ObjectSet::Range> held, std::span<const ObjectSet::Range> wanted) {
  auto next = held.begin();
  for (const auto [first, last] : wanted) {
    while (next != held.end() && next->last < last) ++next;
    if (next == held.end() || next->first > first) return false;
  }
  return true;
}

void make_room(auto& items, std::size_t more) {
  if (items.size() + more > items.capacity()) items.reserve(2 * (items.size() + more));
}

}  // namespace

void SoleHolds::reserve(std::size_t pages) {
  make_room(grants_, pages);
  make_room(ranges_, 2 * pages);
}

SoleHolds::Place SoleHolds::add(PageId page, const ObjectSet* read, const ObjectSet* write,
                                Time now) {
  Grant grant{.when = now, .page = page, .first_range = static_cast<std::uint32_t>(ranges_.size())};
  grant.reads = append_union({}, ranges_of(read));
  grant.writes = append_union({}, ranges_of(write));
  return append(grant);
}

std::optional<SoleHolds::Place> SoleHolds::widen(Place held, const ObjectSet* read,
                                                 const ObjectSet* write, Time now) {
  const Grant last = grants_[held];
  const bool reads_more = !covers(read_by(last), ranges_of(read));
  const bool writes_more = !covers(written_by(last), ranges_of(write));
  if (!reads_more && !writes_more) return held;
  if (last.depth + 1U == most_grants || last.reads + last.writes > most_ranges_copied)
    return std::nullopt;
  // The held ranges must stay where they are while they are copied.
  make_room(ranges_, last.reads + last.writes + ranges_of(read).size() + ranges_of(write).size());
  remove(held);
  Grant grant{.when = now,
              .page = last.page,
              .previous = held,
              .first_range = static_cast<std::uint32_t>(ranges_.size()),
              .depth = static_cast<std::uint8_t>(last.depth + 1)};
  grant.reads = append_union(read_by(last), ranges_of(read));
  grant.writes = append_union(written_by(last), ranges_of(write));
  return append(grant);
}

std::uint32_t SoleHolds::append_union(Ranges one, Ranges other) {
  std::uint32_t count = 0;
  while (!one.empty() || !other.empty()) {
    const bool is_one = other.empty() || (!one.empty() && one.front().first < other.front().first);
    Ranges& lower = is_one ? one : other;
    const ObjectSet::Range next = lower.front();
    lower = lower.subspan(1);
    if (count > 0 && next.first <= std::uint64_t{ranges_.back().last} + 1) {
      ranges_.back().last = std::max(ranges_.back().last, next.last);
    } else {
      ranges_.push_back(next);
      ++count;
    }
  }
  return count;
}

SoleHolds::Place SoleHolds::append(const Grant& grant) {
  grants_.push_back(grant);
  const std::size_t runs = std::max(grant.reads, grant.writes);
  ++pages_;
  runs_ += runs;
  weight_ += Lock::weight_of(runs);
  return static_cast<Place>(grants_.size() - 1);
}

void SoleHolds::remove(Place place) {
  Grant& grant = grants_[place];
  grant.is_latest = false;
  const std::size_t runs = std::max(grant.reads, grant.writes);
  --pages_;
  runs_ -= runs;
  weight_ -= Lock::weight_of(runs);
  weight_ += sizeof(Grant) + (grant.reads + grant.writes) * sizeof(ObjectSet::Range);
}

std::optional<Serial> SoleHolds::first_written(Place place, const ObjectSet& among) const {
  const auto* next = among.ranges().begin();
  for (const auto [first, last] : written_by(grants_[place])) {
    while (next != among.ranges().end() && next->last < first) ++next;
    if (next == among.ranges().end()) break;
    if (next->first <= last) return std::max(first, next->first);
  }
  return std::nullopt;
}

Lock SoleHolds::lock(Place place) const {
  const Grant& grant = grants_[place];
  steps_taken += (grant.reads + grant.writes) / runs_per_step;
  return {{false, set_of(read_by(grant))}, {false, set_of(written_by(grant))}};
}

}  // namespace strake::core
