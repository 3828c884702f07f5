#include "core/lock_table.hpp"

#include <algorithm>
#include <deque>

#include "base/buffer.hpp"
#include "base/check.hpp"
#include "base/probe.hpp"

namespace strake::core {
namespace {

ObjectId object_in(Granule granule, Serial serial) {
  return granule.level == Level::page ? object_id(granule.id, serial) : ObjectId{};
}

// Each makes the readers wait a round trip and a flush longer.
constexpr std::size_t writers_per_relay = 5;

// These bound what making an entry has to search.
constexpr std::size_t most_with_unlisted = 32;
constexpr std::size_t most_unlisted_each = 128;

// Spreads the runs of pages that a transaction reads over ten bits.
std::size_t filter_bit(PageId page) { return page * 0x9e3779b1U >> 22; }

constexpr auto the_first = [](const Blocker&) { return true; };

}  // namespace

template <class Visit>
bool LockTable::any_holder(const Locker& locker, const Entry& entry, const Lock& lock,
                           Visit visit) {
  if (entry.explicit_holds == 0 && lock.only_intends()) return false;
  // In a page, readers are in the way of certifiers alone.
  const bool writers_only = entry.granule.level == Level::page && !lock.certified;
  return std::ranges::any_of(writers_only ? entry.writers : entry.holds, [&](const Hold* hold) {
    const auto serial = hold->locker != &locker ? conflict(lock, hold->lock) : std::nullopt;
    return serial && visit(Blocker{hold->locker, object_in(entry.granule, *serial), hold->since});
  });
}

template <class Visit>
bool LockTable::any_waiter(const Locker& locker, const Entry& entry, const Lock& lock,
                           std::uint64_t ticket, Visit visit) {
  if (entry.queue.empty() || (entry.explicit_waits == 0 && lock.only_intends())) return false;
  const Lock* held = locker.lock_on(entry.granule);
  const Queue& rivals = lock.certified ? entry.readers : entry.queue;
  const Queue& queue = lock.write.empty() ? entry.barring : rivals;
  const auto place =
      ticket == 0 ? queue.end() : std::ranges::lower_bound(queue, ticket, {}, &Wait::ticket);
  return std::any_of(std::reverse_iterator(place), std::reverse_iterator(queue.begin()),
                     [&](const Wait* ahead) {
                       const auto serial = conflict(lock, ahead->lock);
                       if (!serial || (held != nullptr && conflict(ahead->lock, *held)))
                         return false;
                       return visit(Blocker{ahead->locker, object_in(entry.granule, *serial)});
                     });
}

template <class Visit>
bool LockTable::any_blocker(const Locker& locker, Visit visit) {
  return std::ranges::any_of(locker.waits_, [&](const Wait& wait) {
    return any_holder(locker, *wait.entry, wait.lock, visit) ||
           any_waiter(locker, *wait.entry, wait.lock, wait.ticket, visit);
  });
}

bool LockTable::acquire(Locker& locker, Granule granule, const Lock& lock, Time now) {
  const bool queued = locker.awaits(granule);
  const Lock* held = locker.lock_on(granule);
  if (!queued && held != nullptr && held->covers(lock)) return true;
  check(queued || !locker.waiting(), "a locker waits for one lock at a time");
  if (grant_unlisted(locker, granule, lock, now)) return true;
  // One that locks a great many pages would search them all again and again.
  while (locker.holds_.size() > most_unlisted_each && !with_unlisted_.empty()) {
    list_all(*with_unlisted_.back());
  }
  Entry& entry = entry_for(granule);
  const std::uint64_t ticket = queued ? locker.waits_.front().ticket : 0;
  if (any_holder(locker, entry, lock, the_first) ||
      any_waiter(locker, entry, lock, ticket, the_first)) {
    if (!queued) enqueue(locker.waits_.emplace_back(Wait{&locker, &entry, lock}));
    return false;
  }
  grant(locker, entry, queued ? locker.waits_.front().lock : lock, now);
  ++grants_;
  stop_waiting(locker);
  return true;
}

std::optional<ObjectId> LockTable::overwritten(const Locker& reader, PageId page,
                                               const ObjectSet& read) const {
  const auto* entry = find_in(entries_, Granule::of(page));
  if (entry == nullptr) return std::nullopt;
  for (const Hold* hold : (*entry)->writers) {
    if (hold->locker == &reader || !hold->lock.certified) continue;
    if (const auto serial = read.overlap(hold->lock.write.objects)) return object_id(page, *serial);
  }
  return std::nullopt;
}

void LockTable::impose(Locker& locker, Granule granule, const Lock& lock, Time now) {
  if (const Lock* held = locker.lock_on(granule); held != nullptr && held->covers(lock)) return;
  if (grant_unlisted(locker, granule, lock, now)) return;
  grant(locker, entry_for(granule), lock, now);
  ++grants_;
}

bool LockTable::grant_unlisted(Locker& locker, Granule granule, const Lock& lock, Time now) {
  if (granule.level != Level::page || !lock.write.empty() ||
      locker.lock_count() >= most_unlisted_each || entries_.contains(granule)) {
    return false;
  }
  if (locker.unlisted_.empty()) {
    locker.unlisted_pages_.reserve(most_unlisted_each);
    locker.unlisted_.reserve(most_unlisted_each);
    with_unlisted_.push_back(&locker);
  }
  locker.unlisted_filter_.set(filter_bit(granule.id));
  locker.unlisted_pages_.push_back(granule.id);
  locker.unlisted_.push_back({lock.read.objects, now});
  ++grants_;
  if (with_unlisted_.size() > most_with_unlisted) list_all(*with_unlisted_.front());
  return true;
}

void LockTable::collect_unlisted(Entry& entry) {
  for (Locker* reader : with_unlisted_) {
    if (!reader->unlisted_filter_[filter_bit(entry.granule.id)]) continue;
    for (std::size_t i = 0; i < reader->unlisted_.size(); ++i) {
      auto& [objects, since] = reader->unlisted_[i];
      if (reader->unlisted_pages_[i] != entry.granule.id || objects.empty()) continue;
      probe<"unlisted lock collected">();
      grant(*reader, entry, Lock::reading(std::exchange(objects, {})), since);
    }
  }
}

void LockTable::list_all(Locker& locker) {
  for (std::size_t i = 0; i < locker.unlisted_.size(); ++i) {
    if (!locker.unlisted_[i].objects.empty()) entry_for(Granule::of(locker.unlisted_pages_[i]));
  }
  forget_unlisted(locker);
}

void LockTable::forget_unlisted(Locker& locker) {
  if (locker.unlisted_.empty()) return;
  std::erase(with_unlisted_, &locker);
  locker.unlisted_filter_.reset();
  locker.unlisted_pages_.clear();
  locker.unlisted_.clear();
}

std::size_t LockTable::size() const {
  std::size_t size = entries_.size();
  for (const Locker* reader : with_unlisted_) size += reader->unlisted_.size();
  return size;
}

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): it changes the table's entries.
void LockTable::await_certification(Locker& locker) {
  check(!locker.waiting(), "a locker certifies only once it has all its locks");
  locker.waits_.reserve(locker.holds_.size());
  for (const auto& [granule, hold] : locker.holds_) {
    if (hold->lock.write.empty()) continue;
    if (!hold->lock.bars_readers) begin_relay(*hold);
    Wait& wait = locker.waits_.emplace_back();
    wait.locker = &locker;
    wait.entry = hold->entry;
    wait.lock.write = hold->lock.write;
    wait.lock.only_adds = hold->lock.only_adds;
    wait.lock.certified = true;
  }
  for (Wait& wait : locker.waits_) enqueue(wait);
}

// The last writer in the queue is left out, so nobody is overruled for barring readers who would
// not have been for keeping a writer waiting.
void LockTable::begin_relay(const Hold& hold) {
  if (hold.entry->granule.level != Level::page) return;
  Wait* previous = nullptr;
  std::size_t writers = 1;
  for (Wait* wait : hold.entry->queue) {
    if (wait->lock.certified || !wait->lock.write.objects.overlap(hold.lock.write.objects))
      continue;
    if (Wait* const follower = std::exchange(previous, wait)) {
      probe<"writers relayed">();
      if (!std::exchange(follower->lock.bars_readers, true)) insert(hold.entry->barring, *follower);
      if (++writers == writers_per_relay) return;
    }
  }
}

void LockTable::certify(Locker& locker) {
  check(!blocked(locker), "a certified lock has no other readers");
  for (const auto& [granule, hold] : locker.holds_) hold->lock.certified = true;
  stop_waiting(locker);
}

void LockTable::release_reads(Locker& locker) {
  forget_unlisted(locker);
  boost::unordered::erase_if(locker.holds_, [&](const auto& item) {
    Hold& hold = *item.second;
    if (hold.lock.write.empty()) {
      drop(hold);
      return true;
    }
    const bool was_explicit = !hold.lock.only_intends();
    hold.lock.read = {};
    if (was_explicit && hold.lock.only_intends()) --hold.entry->explicit_holds;
    return false;
  });
  wake_watchers(locker);
}

void LockTable::release(Locker& locker) {
  forget_unlisted(locker);
  stop_waiting(locker);
  for (const auto& [granule, hold] : locker.holds_) warm_one(*hold);
  for (const auto& [granule, hold] : locker.holds_) warm_one(*hold->entry);
  for (const auto& [granule, hold] : locker.holds_) drop(*hold);
  locker.holds_.clear();
  shrink_if_sparse(entries_);
  wake_watchers(locker);
}

bool LockTable::blocked(const Locker& locker) { return any_blocker(locker, the_first); }

std::vector<Blocker> LockTable::holders_blocking(const Locker& locker) {
  std::vector<Blocker> holders;
  for (const Wait& wait : locker.waits_) {
    any_holder(locker, *wait.entry, wait.lock, [&](const Blocker& blocker) {
      holders.push_back(blocker);
      return false;
    });
  }
  return holders;
}

std::vector<Blocker> LockTable::watch(Locker& locker) {
  const auto follow = [&](const Blocker& blocker) {
    auto& watchers = blocker.locker->watchers_;
    if (watchers.empty() || watchers.back() != locker.id()) watchers.push_back(locker.id());
    return true;
  };
  for (const Wait& wait : locker.waits_) {
    if (any_waiter(locker, *wait.entry, wait.lock, wait.ticket, follow)) return {};
  }
  std::vector<Blocker> holders = holders_blocking(locker);
  // The latest to arrive is likely to be the last to leave.
  follow(*std::ranges::max_element(holders, {}, &Blocker::held_since));
  return holders;
}

// Whether anyone may be waiting for the locker. Most waiters in a long queue hold up nobody.
bool LockTable::in_demand(const Locker& locker) {
  const auto wanted = [&](const auto& item) {
    const Hold& hold = *item.second;
    return std::ranges::any_of(hold.entry->queue, [&](const Wait* wait) {
      return wait->locker != &locker && conflict(wait->lock, hold.lock);
    });
  };
  return std::ranges::any_of(locker.waits_,
                             [](const Wait& wait) { return wait.entry->queue.back() != &wait; }) ||
         std::ranges::any_of(locker.holds_, wanted);
}

std::vector<Blocker> LockTable::find_deadlock(Locker& locker) {
  if (!in_demand(locker)) return {};
  // Breadth first, since most cycles are of two.
  struct Edge {
    const Locker* from;
    Blocker to;
  };
  HashMap<std::uint64_t, Edge> reached;
  std::deque<const Locker*> frontier{&locker};
  for (bool closed = false; !closed; frontier.pop_front()) {
    if (frontier.empty()) return {};
    closed = any_blocker(*frontier.front(), [&](const Blocker& next) {
      if (next.locker->waiting() &&
          reached.try_emplace(next.locker->id(), Edge{frontier.front(), next}).second) {
        frontier.push_back(next.locker);
      }
      return next.locker == &locker;
    });
  }
  std::vector<Blocker> cycle;
  for (const Locker* member = &locker; cycle.empty() || member != &locker;) {
    const Edge& edge = reached.at(member->id());
    cycle.push_back(edge.to);
    member = edge.from;
  }
  return cycle;
}

LockTable::Entry& LockTable::entry_for(Granule granule) {
  auto& entry = entries_[granule];
  if (!entry) {
    entry = std::make_unique<Entry>();
    entry->granule = granule;
    if (granule.level == Level::page) collect_unlisted(*entry);
  }
  return *entry;
}

void LockTable::grant(Locker& locker, Entry& entry, const Lock& lock, Time now) {
  auto& hold = locker.holds_[entry.granule];
  if (!hold) {
    hold = std::make_unique<Hold>(&locker, &entry, entry.holds.size(), now);
    entry.holds.push_back(hold.get());
  }
  if (hold->lock.only_intends() && !lock.only_intends()) {
    ++entry.explicit_holds;
    hold->since = now;
  }
  if (hold->lock.write.objects.empty() && !lock.write.objects.empty())
    entry.writers.push_back(hold.get());
  hold->lock.add(lock);
}

void LockTable::drop(Hold& hold) {
  Entry& entry = *hold.entry;
  if (!hold.lock.only_intends()) --entry.explicit_holds;
  if (!hold.lock.write.objects.empty())
    entry.writers.erase(std::ranges::find(entry.writers, &hold));
  entry.holds.back()->position = hold.position;
  entry.holds[hold.position] = entry.holds.back();
  entry.holds.pop_back();
  erase_if_unused(entry);
}

void LockTable::enqueue(Wait& wait) {
  auto& queue = wait.entry->queue;
  wait.ticket = queue.empty() ? 1 : queue.back()->ticket + 1;
  queue.push_back(&wait);
  if (wait.lock.certified) insert(wait.entry->barring, wait);
  if (wait.lock.write.empty()) insert(wait.entry->readers, wait);
  if (!wait.lock.only_intends()) ++wait.entry->explicit_waits;
}

void LockTable::insert(Queue& queue, Wait& wait) {
  queue.insert(std::ranges::lower_bound(queue, wait.ticket, {}, &Wait::ticket), &wait);
}

void LockTable::stop_waiting(Locker& locker) {
  if (!locker.waiting()) return;
  for (const Wait& wait : locker.waits_) {
    for (Queue* queue : {&wait.entry->queue, &wait.entry->barring, &wait.entry->readers}) {
      const auto place = std::ranges::lower_bound(*queue, wait.ticket, {}, &Wait::ticket);
      if (place != queue->end() && *place == &wait) queue->erase(place);
    }
    if (!wait.lock.only_intends()) --wait.entry->explicit_waits;
    erase_if_unused(*wait.entry);
  }
  locker.waits_.clear();
  wake_watchers(locker);
}

void LockTable::wake_watchers(Locker& locker) {
  woken_.insert(woken_.end(), locker.watchers_.begin(), locker.watchers_.end());
  locker.watchers_.clear();
}

void LockTable::erase_if_unused(const Entry& entry) {
  if (entry.holds.empty() && entry.queue.empty()) entries_.erase(Granule{entry.granule});
}

}  // namespace strake::core
