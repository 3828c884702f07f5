#include "store/pages/stamps.hpp"

#include "base/containers.hpp"

namespace strake::storage {
namespace {

constexpr Serial last_serial = std::numeric_limits<Serial>::max();
constexpr CommitNumber greatest_age = std::numeric_limits<std::uint32_t>::max();

// Each lasts until the next begins, and the first begins at zero.
struct StampRun {
  Serial first;
  CommitNumber commit;
};
using StampRuns = SmallVector<StampRun, 128>;

struct PackedRun {
  Serial first;
  std::uint32_t age;
};

StampRuns unpack(Bytes packed, CommitNumber own) {
  StampRuns runs;
  for (std::size_t at = 0; at < packed.size(); at += sizeof(PackedRun)) {
    const auto [first, age] = load<PackedRun>(&packed[at]);
    runs.push_back({first, own - age});
  }
  if (runs.empty()) runs.push_back({0, own});
  return runs;
}

Buffer pack(const StampRuns& runs, CommitNumber own) {
  return Buffer::build(runs.size() * sizeof(PackedRun), [&](std::byte* to) {
    for (const auto [first, commit] : runs) {
      store(to, PackedRun{first, static_cast<std::uint32_t>(std::min(own - commit, greatest_age))});
      to += sizeof(PackedRun);
    }
  });
}

Serial last_of(const StampRuns& runs, std::size_t index) {
  return index + 1 < runs.size() ? runs[index + 1].first - 1 : last_serial;
}

StampRuns stamped(const StampRuns& runs, const Stamps::Change& change) {
  StampRuns result;
  const auto* next = runs.data();
  const auto* const end = next + runs.size();
  for (const auto [first, last] : change.serials.ranges()) {
    while (next != end && next->first < first) result.push_back(*next++);
    result.push_back({first, change.commit});
    while (next != end && next->first <= last) ++next;
    const bool cut = last != last_serial && (next == end || next->first != last + 1);
    if (cut) result.push_back({last + 1, std::prev(next)->commit});
  }
  result.insert(result.end(), next, end);
  return result;
}

// Serials are never reused, so erased ones would pile up. Those with no object between them come
// to share the latest of their stamps.
StampRuns with_gaps_joined(const StampRuns& runs, const Page& page) {
  StampRuns result;
  bool in_gap = false;
  for (std::size_t index = 0; index < runs.size(); ++index) {
    const std::size_t slot = page.lower_bound(runs[index].first);
    const bool gap = slot == page.count() || page.serial(slot) > last_of(runs, index);
    if (std::exchange(in_gap, gap) && gap) {
      result.back().commit = std::max(result.back().commit, runs[index].commit);
    } else {
      result.push_back(runs[index]);
    }
  }
  return result;
}

}  // namespace

Stamps Stamps::after(CommitNumber own, std::span<const Change> changes, const Page& page) const {
  constexpr std::size_t spare_runs = 16;
  if (changes.empty()) return *this;
  StampRuns runs = unpack(runs_.bytes(), own);
  for (const Change& change : changes) runs = stamped(runs, change);
  if (runs.size() > (2 * page.count()) + spare_runs) runs = with_gaps_joined(runs, page);
  Stamps result;
  result.runs_ = pack(runs, changes.back().commit);
  return result;
}

ObjectSet Stamps::later_than(CommitNumber since, CommitNumber own) const {
  const StampRuns runs = unpack(runs_.bytes(), own);
  ObjectSet serials;
  for (std::size_t index = 0; index < runs.size(); ++index) {
    if (runs[index].commit > since) serials.add({runs[index].first, last_of(runs, index)});
  }
  return serials;
}

}  // namespace strake::storage
