#include "core/lock_table.hpp"

#include <algorithm>

#include "base/check.hpp"

namespace strake::core {
namespace {

ObjectId object_in(Granule granule, Serial serial) {
  return granule.level == Level::page ? object_id(granule.id, serial) : ObjectId{};
}

constexpr auto the_first = [](const Blocker&) { return true; };

}  // namespace

template <class Visit>
bool LockTable::any_blocker(const Locker& locker, const Entry& entry, const Lock& lock,
                            Visit visit) {
  const auto blocks = [&](Locker* other, const Lock& theirs, std::optional<Time> since) {
    const auto serial = other != &locker ? conflict(lock, theirs) : std::nullopt;
    return serial && visit(Blocker{other, object_in(entry.granule, *serial), since});
  };
  if (entry.explicit_holds > 0 || !lock.only_intends()) {
    for (const Hold* hold : entry.holds) {
      if (blocks(hold->locker, hold->lock, hold->since)) return true;
    }
  }
  if (entry.explicit_waits == 0 && lock.only_intends()) return false;
  for (const Wait* wait : entry.queue) {
    if (wait->locker == &locker) break;
    const Lock* held = locker.lock_on(entry.granule);
    const bool waits_for_us = held != nullptr && conflict(wait->lock, *held);
    if (!waits_for_us && blocks(wait->locker, wait->lock, std::nullopt)) return true;
  }
  return false;
}

bool LockTable::acquire(Locker& locker, Granule granule, const Lock& lock, Time now) {
  const bool queued = locker.awaits(granule);
  if (const Lock* held = locker.lock_on(granule);
      !queued && held != nullptr && held->covers(lock)) {
    return true;
  }
  check(queued || !locker.waiting(), "a locker waits for one lock at a time");
  Entry& entry = entry_for(granule);
  if (any_blocker(locker, entry, lock, the_first)) {
    if (!queued) enqueue(locker.waits_.emplace_back(Wait{&locker, &entry, lock}));
    return false;
  }
  grant(locker, entry, lock, now);
  stop_waiting(locker);
  return true;
}

std::optional<ObjectId> LockTable::impose(Locker& locker, Granule granule, const Lock& lock,
                                          Time now) {
  if (const Lock* held = locker.lock_on(granule); held != nullptr && held->covers(lock)) return {};
  Entry& entry = entry_for(granule);
  std::optional<ObjectId> overwritten;
  any_blocker(locker, entry, lock, [&](const Blocker& blocker) {
    if (blocker.held_since) overwritten = blocker.object;
    return true;
  });
  if (!overwritten) grant(locker, entry, lock, now);
  return overwritten;
}

void LockTable::await_certification(Locker& locker) {
  check(!locker.waiting(), "a locker certifies only once it has all its locks");
  for (const auto& [granule, hold] : locker.holds_) {
    if (hold->lock.write.empty()) continue;
    locker.waits_.push_back({&locker, hold->entry, {.write = hold->lock.write, .certified = true}});
  }
  for (const Wait& wait : locker.waits_) enqueue(wait);
}

void LockTable::certify(Locker& locker) {
  check(!blocked(locker), "a certified lock has no other readers");
  for (const auto& [granule, hold] : locker.holds_) hold->lock.certified = true;
  stop_waiting(locker);
}

void LockTable::release_reads(Locker& locker) {
  boost::unordered::erase_if(locker.holds_, [&](const auto& item) {
    Hold& hold = *item.second;
    if (hold.lock.write.empty()) {
      drop(hold);
      return true;
    }
    const bool was_explicit = !hold.lock.only_intends();
    hold.lock.read = {};
    if (was_explicit && hold.lock.only_intends()) --hold.entry->explicit_holds;
    if (was_explicit) after_change(*hold.entry, true);
    return false;
  });
}

void LockTable::release(Locker& locker) {
  stop_waiting(locker);
  for (const auto& [granule, hold] : locker.holds_) drop(*hold);
  locker.holds_.clear();
}

bool LockTable::blocked(const Locker& locker) {
  return std::ranges::any_of(locker.waits_, [&](const Wait& wait) {
    return any_blocker(locker, *wait.entry, wait.lock, the_first);
  });
}

std::vector<Blocker> LockTable::blockers(const Locker& locker) {
  std::vector<Blocker> all;
  for (const Wait& wait : locker.waits_) {
    any_blocker(locker, *wait.entry, wait.lock, [&](const Blocker& blocker) {
      all.push_back(blocker);
      return false;
    });
  }
  return all;
}

std::vector<Blocker> LockTable::holders_blocking(const Locker& locker) {
  std::vector<Blocker> holders;
  for (const Wait& wait : locker.waits_) {
    any_blocker(locker, *wait.entry, wait.lock, [&](const Blocker& blocker) {
      if (blocker.held_since) holders.push_back(blocker);
      return !blocker.held_since;
    });
  }
  return holders;
}

std::vector<Blocker> LockTable::find_deadlock(Locker& locker) {
  // A depth-first search. The last blocker of each level is the edge being followed.
  std::vector<std::vector<Blocker>> levels{blockers(locker)};
  HashSet<std::uint64_t> visited;
  while (!levels.empty()) {
    if (levels.back().empty()) {
      levels.pop_back();
      continue;
    }
    const Locker& next = *levels.back().back().locker;
    if (&next == &locker) break;
    if (next.waiting() && visited.insert(next.id()).second) {
      levels.push_back(blockers(next));
    } else {
      levels.back().pop_back();
    }
  }
  std::vector<Blocker> cycle;
  cycle.reserve(levels.size());
  for (const auto& level : levels) cycle.push_back(level.back());
  return cycle;
}

LockTable::Entry& LockTable::entry_for(Granule granule) {
  auto& entry = entries_[granule];
  if (!entry) entry = std::make_unique<Entry>(Entry{granule});
  return *entry;
}

void LockTable::grant(Locker& locker, Entry& entry, const Lock& lock, Time now) {
  auto& hold = locker.holds_[entry.granule];
  if (!hold) {
    hold = std::make_unique<Hold>(Hold{&locker, &entry, entry.holds.size(), now});
    entry.holds.push_back(hold.get());
  }
  if (hold->lock.only_intends() && !lock.only_intends()) {
    ++entry.explicit_holds;
    hold->since = now;
  }
  hold->lock.add(lock);
  ++grants_;
  if (!lock.only_intends()) after_change(entry, true);  // Waiters have a new holder to outwait.
}

void LockTable::drop(Hold& hold) {
  Entry& entry = *hold.entry;
  if (!hold.lock.only_intends()) --entry.explicit_holds;
  entry.holds.back()->position = hold.position;
  entry.holds[hold.position] = entry.holds.back();
  entry.holds.pop_back();
  after_change(entry, !hold.lock.only_intends());
}

void LockTable::enqueue(const Wait& wait) {
  wait.entry->queue.push_back(&wait);
  if (!wait.lock.only_intends()) ++wait.entry->explicit_waits;
}

void LockTable::stop_waiting(Locker& locker) {
  for (const Wait& wait : locker.waits_) {
    wait.entry->queue.erase(std::ranges::find(wait.entry->queue, &wait));
    if (!wait.lock.only_intends()) --wait.entry->explicit_waits;
    after_change(*wait.entry, !wait.lock.only_intends());
  }
  locker.waits_.clear();
}

// Intentions never block each other, so a change to one concerns only the explicit waiters.
void LockTable::after_change(Entry& entry, bool explicit_change) {
  if (explicit_change || entry.explicit_waits > 0) {
    for (const Wait* wait : entry.queue) {
      if (explicit_change || !wait->lock.only_intends()) woken_.push_back(wait->locker->id());
    }
  }
  if (entry.holds.empty() && entry.queue.empty()) entries_.erase(Granule{entry.granule});
}

}  // namespace strake::core
