// How the LockTable finds who waits for whom.
#include <algorithm>
#include <deque>

#include "base/probe.hpp"
#include "base/steps.hpp"
#include "core/locks/lock_table.hpp"

namespace strake::core {
namespace {

constexpr auto the_first = [](const Blocker&) { return true; };

// The search backwards from a waiter gives up at this many lockers, or at one with this many locks.
constexpr std::size_t most_held_up = 32;
constexpr std::size_t most_locks_searched = 1024;

}  // namespace

bool LockTable::lets_pass(const Locker& writer, const Locker& reader) {
  if (writer.released_) return false;
  if (writer.lenient_ && reader.quick_) return true;
  const auto awaits_reader = [&](const Wait* wait) {
    const Lock* held = reader.lock_in_entry(wait->entry->granule);
    return held != nullptr && conflict(wait->lock, *held);
  };
  if (!writer.certifying_ || std::ranges::none_of(writer.unsettled_, awaits_reader)) return false;
  probe<"reader passed a certifier that awaited it">();
  return true;
}

bool LockTable::passes(const Locker& locker, const Entry& entry, const Lock& lock,
                       const Lock& other) {
  if (!lock.write.empty() || entry.granule.level != Level::page) return false;
  ObjectSet barred = lock.read.objects.within(other.write.objects);
  for (const Hold* hold : entry.writers) {
    if (barred.overlap(hold->lock.write.objects) && lets_pass(*hold->locker, locker))
      barred = barred.without(hold->lock.write.objects);
  }
  if (barred.empty()) probe<"reader passed a lenient writer">();
  return barred.empty();
}

template <class Visit>
bool LockTable::any_holder(const Locker& locker, const Entry& entry, const Lock& lock, Visit visit,
                           Scan* scan) {
  ++steps_taken;
  if (entry.explicit_holds == 0 && lock.only_intends()) return false;
  // In a page, readers are in the way of certifiers alone.
  const bool writers_only = entry.granule.level == Level::page && !lock.certified;
  return std::ranges::any_of(writers_only ? entry.writers : entry.holds, [&](const Hold* hold) {
    const auto serial = hold->locker != &locker ? conflict(lock, hold->lock) : std::nullopt;
    if (!serial || hold->locker->released_) return false;
    if (hold->lock.certified || !passes(locker, entry, lock, hold->lock))
      return visit(Blocker{hold->locker, object_in(entry.granule, *serial), hold->since});
    if (scan != nullptr) scan->passed_over = true;
    return false;
  });
}

template <class Visit>
bool LockTable::any_waiter(const Locker& locker, const Entry& entry, const Lock& lock,
                           std::uint64_t ticket, Visit visit, Scan* scan) {
  if (entry.queue.empty() || (entry.explicit_waits == 0 && lock.only_intends())) return false;
  const Lock* held = locker.lock_in_entry(entry.granule);
  const Queue& rivals = lock.certified ? entry.readers : entry.queue;
  const Queue& queue = lock.write.empty() ? entry.barring : rivals;
  auto place =
      ticket == 0 ? queue.end() : std::ranges::lower_bound(queue, ticket, {}, &Wait::ticket);
  while (place != queue.begin()) {
    const Wait& ahead = **--place;
    if (scan != nullptr && ahead.ticket < scan->from_ticket) break;
    const auto serial = conflict(lock, ahead.lock);
    if (!serial) continue;
    if ((held != nullptr && conflict(ahead.lock, *held)) ||
        passes(locker, entry, lock, ahead.lock)) {
      if (scan != nullptr) scan->passed_over = true;
    } else if (visit(Blocker{ahead.locker, object_in(entry.granule, *serial)})) {
      return true;
    }
  }
  return false;
}

template <class Visit>
bool LockTable::any_unsettled(const Locker& locker, Visit visit) {
  std::vector<Wait*>& waits = locker.unsettled_;
  for (std::size_t i = 0; i < waits.size();) {
    Wait& wait = *waits[i];
    if (wait.lock.certified && !must_wait(locker, *wait.entry, wait.lock, wait.ticket)) {
      wait.listed = false;
      waits[i] = waits.back();
      waits.pop_back();
    } else if (visit(wait)) {
      return true;
    } else {
      ++i;
    }
  }
  return false;
}

bool LockTable::must_wait(const Locker& locker, const Entry& entry, const Lock& lock,
                          std::uint64_t ticket) {
  return any_holder(locker, entry, lock, the_first) ||
         any_waiter(locker, entry, lock, ticket, the_first);
}

bool LockTable::blocked(const Locker& locker) {
  return any_unsettled(locker, [&](const Wait& wait) {
    return wait.lock.certified || must_wait(locker, *wait.entry, wait.lock, wait.ticket);
  });
}

// Names the contested object that has been held the longest.
Blocker LockTable::dated(Blocker holder, const Wait& wait) {
  const Granule granule = wait.entry->granule;
  for (const Grant& grant : holder.locker->holds_.at(granule)->grants) {
    if (const auto serial = conflict(wait.lock, grant.lock)) {
      return {holder.locker, object_in(granule, *serial), grant.when};
    }
  }
  return holder;
}

std::vector<Blocker> LockTable::holders_blocking(const Locker& locker) {
  std::vector<Blocker> holders;
  any_unsettled(locker, [&](const Wait& wait) {
    return any_holder(locker, *wait.entry, wait.lock, [&](const Blocker& blocker) {
      holders.push_back(dated(blocker, wait));
      return false;
    });
  });
  return holders;
}

bool LockTable::has_stalled(Granule granule, std::size_t count) const {
  const Slot* slot = find_in(slots_, granule);
  if (slot == nullptr || !slot->entry) return false;
  const Entry& entry = *slot->entry;
  if (entry.holds.size() + entry.readers.size() < count) return false;
  steps_taken += entry.holds.size();
  const auto is_stalled = [](const Hold* hold) { return hold->locker->stalled(); };
  return entry.readers.size() + std::ranges::count_if(entry.holds, is_stalled) >= count;
}

const Locker* LockTable::successor(const Locker& locker) {
  for (const Wait& own : locker.waits_) {
    if (own.lock.only_intends()) continue;
    const Locker* first = nullptr;
    for (const Wait* wait : own.entry->queue) {
      if (wait->lock.certified || !wait->lock.write.objects.overlap(own.lock.write.objects))
        continue;
      if (first != nullptr) return first;
      first = wait->locker;
    }
  }
  return nullptr;
}

void LockTable::follow(const Locker& locker, Locker& blocker) {
  auto& watchers = blocker.watchers_;
  if (watchers.empty() || watchers.back() != locker.id()) watchers.push_back(locker.id());
}

std::vector<Blocker> LockTable::watch(Locker& locker) {
  const Locker* ahead = nullptr;
  const auto follow_waiter = [&](const Wait& wait) {
    return any_waiter(locker, *wait.entry, wait.lock, wait.ticket, [&](const Blocker& blocker) {
      follow(locker, *blocker.locker);
      ahead = blocker.locker;
      return true;
    });
  };
  if (any_unsettled(locker, follow_waiter) && !ahead->certifying_) return {};
  std::vector<Blocker> holders = holders_blocking(locker);
  if (ahead != nullptr) {
    std::erase_if(holders, [&](const Blocker& holder) { return holder.locker != ahead; });
    return holders;
  }
  // The latest to arrive is likely to be the last to leave.
  follow(locker, *std::ranges::max_element(holders, {}, &Blocker::held_since)->locker);
  return holders;
}

// Searches backwards, since a waiter at the end of a long queue holds up few and waits for many.
bool LockTable::may_be_in_cycle(const Locker& locker) {
  SmallVector<const Locker*, most_held_up> held_up{&locker};
  for (std::size_t next = 0; next < held_up.size(); ++next) {
    const Locker& member = *held_up[next];
    if (member.holds_.size() > most_locks_searched) return true;
    const auto closes = [&](const Entry& entry, const Lock& lock, std::uint64_t ticket) {
      if (entry.explicit_waits == 0 && lock.only_intends()) return false;
      const auto behind = std::ranges::upper_bound(entry.queue, ticket, {}, &Wait::ticket);
      return std::any_of(behind, entry.queue.end(), [&](const Wait* wait) {
        if (wait->locker == &member || !conflict(wait->lock, lock)) return false;
        if (std::ranges::count(held_up, wait->locker) == 0) held_up.push_back(wait->locker);
        return wait->locker == &locker || held_up.size() == most_held_up;
      });
    };
    const auto behind_wait = [&](const Wait& wait) {
      return closes(*wait.entry, wait.lock, wait.ticket);
    };
    const auto behind_hold = [&](const auto& item) {
      return closes(*item.second->entry, item.second->lock, 0);
    };
    if (std::ranges::any_of(member.waits_, behind_wait) ||
        std::ranges::any_of(member.holds_, behind_hold))
      return true;
  }
  return false;
}

std::vector<Blocker> LockTable::find_deadlock(Locker& locker) {
  if (!may_be_in_cycle(locker)) return {};
  // Breadth first, since most cycles are of two.
  struct Edge {
    const Locker* from;
    Blocker to;
  };
  HashMap<std::uint64_t, Edge> reached;
  std::deque<const Locker*> frontier{&locker};
  const auto reach = [&](const Blocker& next) {
    if (next.locker->waiting() &&
        reached.try_emplace(next.locker->id(), Edge{frontier.front(), next}).second) {
      frontier.push_back(next.locker);
    }
    return next.locker == &locker;
  };
  // Waiters for the same lock share their blockers, so a queue is searched once for each lock.
  HashMap<const Entry*, SmallVector<const Wait*, 1>> searched;
  const auto search = [&](const Wait& wait) {
    auto& earlier = searched[wait.entry];
    const auto like = std::ranges::find_if(earlier, [&](const Wait* other) {
      return other->lock == wait.lock && other->locker->quick_ == wait.locker->quick_;
    });
    const bool is_new = like == earlier.end();
    Scan scan{is_new ? 0 : (*like)->ticket};
    if ((is_new && any_holder(*wait.locker, *wait.entry, wait.lock, reach, &scan)) ||
        any_waiter(*wait.locker, *wait.entry, wait.lock, wait.ticket, reach, &scan)) {
      return true;
    }
    // A search leaves out its own locker, and others must be able to find `locker`.
    if (scan.passed_over || wait.locker == &locker) return false;
    if (is_new) {
      earlier.push_back(&wait);
    } else if (wait.ticket > scan.from_ticket) {
      *like = &wait;
    }
    return false;
  };
  for (bool closed = false; !closed; frontier.pop_front()) {
    if (frontier.empty()) return {};
    closed = any_unsettled(*frontier.front(), search);
  }
  std::vector<Blocker> cycle;
  for (const Locker* member = &locker; cycle.empty() || member != &locker;) {
    const Edge& edge = reached.at(member->id());
    cycle.push_back(edge.to);
    member = edge.from;
  }
  return cycle;
}

}  // namespace strake::core
