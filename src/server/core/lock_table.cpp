#include "core/lock_table.hpp"

#include <algorithm>

#include "base/buffer.hpp"
#include "base/check.hpp"
#include "base/probe.hpp"
#include "base/steps.hpp"

namespace strake::core {
namespace {

// Each makes the readers wait a round trip and a flush longer.
constexpr std::size_t writers_per_relay = 5;

// Grants that are closer together than this share a date.
constexpr Duration same_time = std::chrono::milliseconds(1);

}  // namespace

bool LockTable::acquire(Locker& locker, Granule granule, const Lock& lock, Time now) {
  const bool queued = locker.awaits(granule);
  const Lock* held = locker.lock_on(granule);
  if (!queued && held != nullptr && held->covers(lock)) return true;
  check(queued || !locker.waiting(), "a locker waits for one lock at a time");
  Entry& entry = entry_for(granule);
  const std::uint64_t ticket = queued ? locker.waits_.front().ticket : 0;
  if (must_wait(locker, entry, lock, ticket)) {
    if (!queued) {
      enqueue(locker.waits_.emplace_back(Wait{&locker, &entry, lock}));
      unsettle(locker.waits_.back());
    }
    return false;
  }
  grant(locker, entry, queued ? locker.waits_.front().lock : lock, now);
  stop_waiting(locker);
  return true;
}

std::optional<ObjectId> LockTable::overwritten(const Locker& reader, PageId page,
                                               const ObjectSet& read) const {
  const auto* entry = find_in(entries_, Granule::of(page));
  if (entry == nullptr) return std::nullopt;
  for (const Hold* hold : (*entry)->writers) {
    if (hold->locker == &reader || !hold->lock.certified || hold->locker->released_) continue;
    if (const auto serial = read.overlap(hold->lock.write.objects)) return object_id(page, *serial);
  }
  return std::nullopt;
}

std::optional<ObjectId> LockTable::being_certified(PageId page, const ObjectSet& read) const {
  const auto* entry = find_in(entries_, Granule::of(page));
  if (entry == nullptr) return std::nullopt;
  for (const Wait* wait : (*entry)->barring) {
    if (!wait->lock.certified) continue;
    if (const auto serial = read.overlap(wait->lock.write.objects)) return object_id(page, *serial);
  }
  return std::nullopt;
}

void LockTable::impose(Locker& locker, Granule granule, const Lock& lock, Time now) {
  if (const Lock* held = locker.lock_on(granule); held != nullptr && held->covers(lock)) return;
  grant(locker, entry_for(granule), lock, now);
}

std::span<LockTable::Hold* const> LockTable::next_holds(Locker& locker, std::size_t most) {
  if (locker.pass_.empty()) {
    locker.pass_.reserve(locker.holds_.size());
    for (const auto& [granule, hold] : locker.holds_) locker.pass_.push_back(hold.get());
  }
  const std::size_t count = std::min(most, locker.pass_.size() - locker.passed_);
  return {locker.pass_.data() + std::exchange(locker.passed_, locker.passed_ + count), count};
}

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): it changes the table's entries.
bool LockTable::await_certification(Locker& locker, std::size_t most) {
  if (locker.pass_.empty()) {
    check(!locker.waiting(), "a locker certifies only once it has all its locks");
    locker.waits_.reserve(locker.holds_.size());
  }
  for (const Hold* hold : next_holds(locker, most)) {
    if (hold->lock.write.empty() || hold->entry->granule.level == Level::neighbourhood) continue;
    if (!hold->lock.bars_readers) begin_relay(*hold);
    Wait& wait = locker.waits_.emplace_back();
    wait.locker = &locker;
    wait.entry = hold->entry;
    wait.lock.write = hold->lock.write;
    wait.lock.only_adds = hold->lock.only_adds;
    wait.lock.certified = true;
    enqueue(wait);
    if (must_wait(locker, *wait.entry, wait.lock, wait.ticket)) unsettle(wait);
  }
  return locker.passed_ == locker.pass_.size();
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

void LockTable::revoke(Locker& locker, Granule granule) {
  Hold& hold = *locker.holds_.at(granule);
  locker.runs_ -= hold.lock.runs();
  locker.weight_ -= hold.lock.weight();
  drop(hold);
  locker.holds_.erase(granule);
  wake_watchers(locker);
}

bool LockTable::demote(Locker& locker, ObjectId object) {
  Hold& hold = *locker.holds_.at(Granule::of(page_of(object)));
  ObjectSet& written = hold.lock.write.objects;
  if (!written.contains(serial_of(object))) return false;
  locker.runs_ -= hold.lock.runs();
  locker.weight_ -= hold.lock.weight();
  written = written.without(ObjectSet(serial_of(object)));
  locker.runs_ += hold.lock.runs();
  locker.weight_ += hold.lock.weight();
  if (written.empty()) {
    hold.lock.bars_readers = false;
    hold.entry->writers.erase(std::ranges::find(hold.entry->writers, &hold));
  }
  wake_watchers(locker);
  return true;
}

bool LockTable::release(Locker& locker, std::size_t most) {
  const auto end_pass = [&] {
    locker.pass_.clear();
    locker.passed_ = 0;
  };
  if (!std::exchange(locker.released_, true)) {
    stop_waiting(locker);
    wake_watchers(locker);
    end_pass();
  }
  const auto holds = next_holds(locker, most);
  for (const Hold* hold : holds) warm_one(*hold);
  for (const Hold* hold : holds) warm_one(*hold->entry);
  for (Hold* hold : holds) {
    ++steps_taken;
    const Granule granule = hold->entry->granule;
    drop(*hold);
    locker.holds_.erase(granule);
  }
  shrink_if_sparse(entries_);
  if (!locker.holds_.empty()) return false;
  end_pass();
  locker.released_ = false;
  return true;
}

LockTable::Entry& LockTable::entry_for(Granule granule) {
  auto& entry = entries_[granule];
  if (!entry) {
    entry = std::make_unique<Entry>();
    entry->granule = granule;
  }
  return *entry;
}

void LockTable::grant(Locker& locker, Entry& entry, const Lock& lock, Time now) {
  auto& hold = locker.holds_[entry.granule];
  if (!hold) {
    hold = std::make_unique<Hold>(&locker, &entry, entry.holds.size(), now);
    entry.holds.push_back(hold.get());
  } else {
    if (locker.dated_ && entry.granule.level == Level::page) date_grant(*hold, lock, now);
    locker.runs_ -= hold->lock.runs();
    locker.weight_ -= hold->lock.weight();
  }
  if (hold->lock.only_intends() && !lock.only_intends()) {
    ++entry.explicit_holds;
    hold->since = now;
  }
  if (hold->lock.write.objects.empty() && !lock.write.objects.empty())
    entry.writers.push_back(hold.get());
  hold->lock.add(lock);
  locker.runs_ += hold->lock.runs();
  locker.weight_ += hold->lock.weight();
  ++grants_;
  if (entry.explicit_waits == 0 && lock.only_intends()) return;
  for (Wait* wait : entry.barring) {
    if (!wait->listed && conflict(wait->lock, hold->lock)) unsettle(*wait);
  }
}

void LockTable::date_grant(Hold& hold, const Lock& lock, Time now) const {
  std::vector<Grant>& grants = hold.grants;
  std::size_t& weight = hold.locker->weight_;
  const auto append = [&](Time when, const Lock& granted) {
    weight += grants.emplace_back(Grant{when, granted}).lock.weight();
  };
  const auto widen = [&](Grant& grant, const Lock& more) {
    weight -= grant.lock.weight();
    grant.lock.add(more);
    weight += grant.lock.weight();
  };
  if (grants.empty()) {
    if (now - hold.since < same_time) return;
    append(hold.since, hold.lock);
  }
  if (now - grants.back().when < same_time) return widen(grants.back(), lock);
  append(now, lock);
  auto recent = grants.begin() + 1;
  for (; now - recent->when > memory_; ++recent) {
    widen(grants.front(), recent->lock);
    weight -= recent->lock.weight();
  }
  grants.erase(grants.begin() + 1, recent);
}

void LockTable::unsettle(Wait& wait) {
  wait.listed = true;
  wait.locker->unsettled_.push_back(&wait);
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
  locker.unsettled_.clear();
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
