#include "core/locks/sole_holds.hpp"

#include <algorithm>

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

}  // namespace

void SoleHolds::reserve(std::size_t pages) {
  const auto make_room = [](auto& items, std::size_t more) {
    if (items.size() + more > items.capacity()) items.reserve(2 * (items.size() + more));
  };
  make_room(grants_, pages);
  make_room(ranges_, 2 * pages);
}

SoleHolds::Place SoleHolds::add(PageId page, const ObjectSet* read, const ObjectSet* write,
                                Time now) {
  return append({.when = now, .page = page}, ranges_of(read), ranges_of(write));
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
  reserve(last.reads + last.writes + ranges_of(read).size() + ranges_of(write).size());
  const auto joined = [](Ranges old, const ObjectSet* more, ObjectSet& both) {
    if (more == nullptr) return old;
    if (old.empty()) return ranges_of(more);
    both = set_of(old);
    both.add(*more);
    return ranges_of(&both);
  };
  ObjectSet all_read;
  ObjectSet all_written;
  remove(held);
  return append({.when = now,
                 .page = last.page,
                 .previous = held,
                 .depth = static_cast<std::uint8_t>(last.depth + 1)},
                joined(read_by(last), reads_more ? read : nullptr, all_read),
                joined(written_by(last), writes_more ? write : nullptr, all_written));
}

SoleHolds::Place SoleHolds::append(Grant grant, Ranges read, Ranges write) {
  grant.first_range = static_cast<std::uint32_t>(ranges_.size());
  grant.reads = static_cast<std::uint32_t>(read.size());
  grant.writes = static_cast<std::uint32_t>(write.size());
  for (const ObjectSet::Range range : read) ranges_.push_back(range);
  for (const ObjectSet::Range range : write) ranges_.push_back(range);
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

Lock SoleHolds::lock(Place place) const {
  const Grant& grant = grants_[place];
  return {{false, set_of(read_by(grant))}, {false, set_of(written_by(grant))}};
}

}  // namespace strake::core
