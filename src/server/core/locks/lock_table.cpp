#include "core/locks/lock_table.hpp"

#include <algorithm>

#include "base/check.hpp"
#include "base/probe.hpp"
#include "base/steps.hpp"

namespace strake::core {
namespace {

// Each makes the readers wait a round trip and a flush longer.
constexpr std::size_t writers_per_relay = 5;

// Grants that are closer together than this share a date.
constexpr Duration same_time = std::chrono::milliseconds(1);

// Each look at a sole hold copies it or walks it, and one message may call for many looks.
constexpr std::size_t most_runs_alone = 128;

}  // namespace

bool LockTable::acquire(Locker& locker, Granule granule, const Lock& lock, Time now) {
  if (locker.awaits(granule)) {
    const Wait& wait = locker.waits_.front();
    Entry& entry = *wait.entry;
    if (must_wait(locker, entry, lock, wait.ticket)) return false;
    grant(locker, entry, wait.lock, now);
    if (locker.lenient_) wake_quick_readers(entry);
    stop_waiting(locker);
    return true;
  }
  Wish wish{.page = granule.id, .read = &lock.read.objects, .write = &lock.write.objects};
  Entry* const entry = granule.level == Level::page && !lock.only_adds
                           ? grant_if_alone(locker, wish, now)
                           : &entry_of(slots_[granule], granule);
  if (entry == nullptr || try_grant(locker, *entry, lock, now)) return true;
  enqueue(locker.waits_.emplace_back(Wait{&locker, entry, lock}));
  unsettle(locker.waits_.back());
  if (locker.stalled()) ++stalled_;
  return false;
}

bool LockTable::try_acquire(Locker& locker, Wish& wish, Time now) {
  Entry* const entry = grant_if_alone(locker, wish, now);
  return entry == nullptr || try_grant(locker, *entry, wish.lock(), now);
}

bool LockTable::try_grant(Locker& locker, Entry& entry, const Lock& lock, Time now) {
  const Hold* const held = locker.hold_on(entry.granule);
  if (held != nullptr && held->lock.covers(lock)) return true;
  check(!locker.waiting(), "a locker waits for one lock at a time");
  if (must_wait(locker, entry, lock, 0)) return false;
  grant(locker, entry, lock, now);
  if (locker.lenient_ && !lock.write.empty()) wake_quick_readers(entry);
  return true;
}

std::optional<ObjectId> LockTable::written_by_sole(const Slot& slot, PageId page,
                                                   const ObjectSet& read) {
  const auto serial = slot.sole->sole_.first_written(slot.place, read);
  return serial ? std::optional(object_id(page, *serial)) : std::nullopt;
}

std::optional<ObjectId> LockTable::overwritten(const Locker& reader, PageId page,
                                               const ObjectSet& read, Changes changes) const {
  const Slot* slot = find_in(slots_, Granule::of(page));
  if (slot == nullptr) return std::nullopt;
  const auto has_certified = [&](const Locker& writer) {
    return &writer != &reader && writer.certified_ && !writer.released_;
  };
  if (slot->sole != nullptr) {
    if (!has_certified(*slot->sole)) return std::nullopt;
    const auto object = written_by_sole(*slot, page, read);
    return object && changes(*slot->sole, page) ? object : std::nullopt;
  }
  for (const Hold* hold : slot->entry->writers) {
    if (!has_certified(*hold->locker)) continue;
    const auto serial = read.overlap(hold->lock.write.objects);
    if (serial && changes(*hold->locker, page)) return object_id(page, *serial);
  }
  return std::nullopt;
}

std::optional<ObjectId> LockTable::being_certified(const Locker& reader, PageId page,
                                                   const ObjectSet& read, Changes changes) const {
  const auto bars = [&](const Locker& writer) {
    return writer.certifying_ && !lets_pass(writer, reader) && changes(writer, page);
  };
  const Slot* slot = find_in(slots_, Granule::of(page));
  if (slot == nullptr) return std::nullopt;
  if (slot->sole != nullptr) {
    const auto object = slot->sole->certifying_ ? written_by_sole(*slot, page, read) : std::nullopt;
    return object && bars(*slot->sole) ? object : std::nullopt;
  }
  for (const Wait* wait : slot->entry->barring) {
    const auto serial = read.overlap(wait->lock.write.objects);
    if (serial && bars(*wait->locker)) return object_id(page, *serial);
  }
  return std::nullopt;
}

void LockTable::impose(Locker& locker, Wish& read, Time now) {
  Entry* const entry = grant_if_alone(locker, read, now);
  if (entry == nullptr) return;
  const Hold* const held = locker.hold_on(entry->granule);
  if (held == nullptr || !held->lock.read.objects.contains(*read.read))
    grant(locker, *entry, read.lock(), now);
}

void LockTable::impose(Locker& locker, Granule granule, const Lock& intention, Time since) {
  const Hold* const held = locker.hold_on(granule);
  if (held == nullptr || !held->lock.covers(intention))
    catch_up(grant(locker, entry_of(slots_[granule], granule), intention, since));
}

bool LockTable::holds(const Locker& locker, Granule granule) const {
  const Slot* slot = find_in(slots_, granule);
  return slot != nullptr && (slot->sole == &locker || locker.holds_.contains(granule));
}

HeldLock LockTable::lock_of(const Locker& locker, Granule granule) const {
  if (const Lock* lock = locker.lock_in_entry(granule)) return HeldLock(lock);
  const Slot* slot = find_in(slots_, granule);
  if (slot == nullptr || slot->sole != &locker) return HeldLock();
  Lock lock = locker.sole_.lock(slot->place);
  if (locker.released_reads_) lock.read = {};
  return HeldLock(std::move(lock));
}

std::span<LockTable::Hold* const> LockTable::next_holds(Locker& locker, std::size_t most) {
  if (locker.pass_.empty()) {
    locker.pass_.reserve(locker.holds_.size());
    for (const auto& [granule, hold] : locker.holds_) locker.pass_.push_back(hold.get());
  }
  const std::size_t count = std::min(most, locker.pass_.size() - locker.passed_);
  return {locker.pass_.data() + std::exchange(locker.passed_, locker.passed_ + count), count};
}

bool LockTable::await_certification(Locker& locker, std::size_t most) {
  if (!locker.certifying_) {
    check(!locker.waiting(), "a locker certifies only once it has all its locks");
    locker.certifying_ = true;
    ++stalled_;
  }
  for (Hold* hold : next_holds(locker, most)) {
    if (hold->to_certify || hold->lock.write.empty() ||
        hold->entry->granule.level == Level::neighbourhood) {
      continue;
    }
    if (!hold->lock.bars_readers) begin_relay(*hold);
    queue_to_certify(*hold);
  }
  if (locker.passed_ < locker.pass_.size()) return false;
  if (locker.unsettled_.empty()) return true;
  // By rule 11, a reader that its relay has held back may pass from now on.
  for (const Wait& wait : locker.waits_) {
    for (const Wait* reader : wait.entry->readers) woken_.push_back(reader->locker->id());
  }
  return true;
}

void LockTable::queue_to_certify(Hold& hold) {
  hold.to_certify = true;
  Wait& wait = hold.locker->waits_.emplace_back();
  wait.locker = hold.locker;
  wait.entry = hold.entry;
  wait.lock.write = hold.lock.write;
  wait.lock.only_adds = hold.lock.only_adds;
  wait.lock.certified = true;
  enqueue(wait);
  if (must_wait(*wait.locker, *wait.entry, wait.lock, wait.ticket)) unsettle(wait);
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
      if (!std::exchange(follower->lock.bars_readers, true)) {
        insert(hold.entry->barring, *follower);
        woken_.push_back(follower->locker->id());  // Any cycle that this closes goes through it.
      }
      if (++writers == writers_per_relay) return;
    }
  }
}

void LockTable::certify(Locker& locker) {
  for (const Wait& wait : locker.waits_) {
    check(!must_wait(locker, *wait.entry, wait.lock, wait.ticket),
          "a certified lock has no other readers");
  }
  for (const auto& [granule, hold] : locker.holds_) hold->lock.certified = true;
  locker.certified_ = true;
  locker.lenient_ = false;
  stop_waiting(locker);
}

void LockTable::set_lenient(Locker& locker, bool lenient) {
  if (std::exchange(locker.lenient_, lenient) || !lenient) return;
  for (const Wait& wait : locker.waits_) wake_quick_readers(*wait.entry);
}

void LockTable::wake_quick_readers(const Entry& entry) {
  for (const Wait* reader : entry.readers) {
    if (reader->locker->quick_) woken_.push_back(reader->locker->id());
  }
}

void LockTable::release_reads(Locker& locker) {
  locker.released_reads_ = true;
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
  Hold& hold = entered_hold(locker, granule);
  // A certifier that is between slices must not come to it.
  auto& pass = locker.pass_;
  const auto unpassed = pass.begin() + static_cast<std::ptrdiff_t>(locker.passed_);
  pass.erase(std::remove(unpassed, pass.end(), &hold), pass.end());
  locker.runs_ -= hold.lock.runs();
  locker.weight_ -= hold.lock.weight();
  drop(hold);
  locker.holds_.erase(granule);
  wake_watchers(locker);
}

bool LockTable::admit_readers(Locker& locker, PageId page) {
  const auto* hold = find_in(locker.holds_, Granule::of(page));
  if (hold == nullptr || !std::exchange((*hold)->lock.bars_readers, false)) return false;
  wake_watchers(locker);
  return true;
}

bool LockTable::demote(Locker& locker, PageId page, const ObjectSet& objects) {
  Hold& hold = entered_hold(locker, Granule::of(page));
  ObjectSet& written = hold.lock.write.objects;
  if (!written.overlap(objects)) return false;
  locker.runs_ -= hold.lock.runs();
  locker.weight_ -= hold.lock.weight();
  written = written.without(objects);
  locker.runs_ += hold.lock.runs();
  locker.weight_ += hold.lock.weight();
  if (written.empty()) {
    hold.lock.bars_readers = false;
    hold.entry->writers.erase(std::ranges::find(hold.entry->writers, &hold));
  }
  wake_watchers(locker);
  return true;
}

Locker* LockTable::writer_of(ObjectId object) const {
  const Slot* slot = find_in(slots_, Granule::of(page_of(object)));
  if (slot == nullptr) return nullptr;
  const Serial serial = serial_of(object);
  if (slot->sole != nullptr) {
    const bool writes =
        !slot->sole->released_ && written_by_sole(*slot, page_of(object), ObjectSet(serial));
    return writes ? slot->sole : nullptr;
  }
  for (const Hold* hold : slot->entry->writers) {
    if (hold->lock.write.objects.contains(serial) && !hold->locker->released_) return hold->locker;
  }
  return nullptr;
}

void LockTable::release_reads(Locker& locker, PageId page, const ObjectSet& objects) {
  Hold& hold = entered_hold(locker, Granule::of(page));
  if (hold.lock.write.empty() && objects.contains(hold.lock.read.objects))
    return revoke(locker, Granule::of(page));
  const auto narrow = [&](Lock& lock) {
    locker.weight_ -= lock.weight();
    steps_taken += lock.runs() / runs_per_step;
    lock.read.objects = lock.read.objects.without(objects);
    locker.weight_ += lock.weight();
  };
  locker.runs_ -= hold.lock.runs();
  narrow(hold.lock);
  locker.runs_ += hold.lock.runs();
  // If it takes the lock again, that has a new date.
  for (Grant& grant : hold.grants) narrow(grant.lock);
  wake_watchers(locker);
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
  for (Hold* hold : holds) {
    ++steps_taken;
    const Granule granule = hold->entry->granule;
    drop(*hold);
    locker.holds_.erase(granule);
  }
  locker.sole_.remove_last(most - holds.size(), [&](PageId page) {
    ++steps_taken;
    slots_.erase(Granule::of(page));
  });
  shrink_if_sparse(slots_);
  if (!locker.holds_.empty() || !locker.sole_.empty()) return false;
  end_pass();
  locker.released_ = locker.released_reads_ = locker.certified_ = false;
  return true;
}

LockTable::Entry* LockTable::grant_if_alone(Locker& locker, Wish& wish, Time now) {
  const Granule granule = Granule::of(wish.page);
  Slot& slot = slots_[granule];
  if (!slot.entry && wish.adds == nullptr && wish.runs() <= most_runs_alone) {
    if (slot.sole != nullptr) vacate(slot);
    wish.first = slot.sole == nullptr;
    std::optional<SoleHolds::Place> place;
    if (wish.first) {
      place = locker.sole_.add(wish.page, wish.read, wish.write, now);
    } else if (slot.sole == &locker) {
      place = locker.sole_.widen(slot.place, wish.read, wish.write, now);
    }
    if (place) {
      if (wish.first || *place != slot.place) ++grants_;
      slot.sole = &locker;
      slot.place = *place;
      return nullptr;
    }
  }
  Entry& entry = entry_of(slot, granule);
  wish.first = locker.hold_on(granule) == nullptr;
  return &entry;
}

void LockTable::vacate(Slot& slot) {
  Locker& sole = *slot.sole;
  if (!sole.released_ && (!sole.released_reads_ || sole.sole_.writes(slot.place))) return;
  sole.sole_.remove(slot.place);
  slot.sole = nullptr;
}

LockTable::Entry& LockTable::entry_of(Slot& slot, Granule granule) {
  if (slot.entry) return *slot.entry;
  slot.entry = std::make_unique<Entry>();
  Entry& entry = *slot.entry;
  entry.granule = granule;
  if (slot.sole != nullptr) vacate(slot);
  Locker* const sole = std::exchange(slot.sole, nullptr);
  if (sole == nullptr) return entry;
  sole->sole_.remove(slot.place);
  const std::uint64_t granted = grants_;
  Hold* hold = nullptr;
  sole->sole_.for_each_grant(
      slot.place, [&](Time when, const Lock& lock) { hold = &grant(*sole, entry, lock, when); });
  grants_ = granted;
  catch_up(*hold);
  return entry;
}

LockTable::Hold& LockTable::entered_hold(Locker& locker, Granule granule) {
  entry_of(slots_.at(granule), granule);
  return *locker.holds_.at(granule);
}

void LockTable::catch_up(Hold& hold) {
  const Locker& locker = *hold.locker;
  if (locker.released_reads_) hold.lock.read = {};
  hold.lock.certified = locker.certified_;
  if (locker.certifying_ && !hold.to_certify && !hold.lock.write.empty()) {
    probe<"second locker came to a certifier">();
    queue_to_certify(hold);
  }
}

LockTable::Hold& LockTable::grant(Locker& locker, Entry& entry, const Lock& lock, Time now) {
  std::unique_ptr<Hold>& held = locker.holds_[entry.granule];
  if (!held) {
    held = std::make_unique<Hold>();
    held->locker = &locker;
    held->entry = &entry;
    held->position = static_cast<std::uint32_t>(entry.holds.size());
    held->since = now;
    entry.holds.push_back(held.get());
  }
  Hold& hold = *held;
  if (hold.lock.only_intends() && !lock.only_intends()) ++entry.explicit_holds;
  if (hold.lock.write.objects.empty() && !lock.write.objects.empty())
    entry.writers.push_back(&hold);
  widen(hold, lock, now);
  if (entry.explicit_waits == 0 && lock.only_intends()) return hold;
  for (Wait* wait : entry.barring) {
    if (!wait->listed && conflict(wait->lock, hold.lock)) unsettle(*wait);
  }
  return hold;
}

void LockTable::widen(Hold& hold, const Lock& lock, Time now) {
  Locker& locker = *hold.locker;
  const bool is_page = hold.entry->granule.level == Level::page;
  if (!hold.lock.read.empty() || !hold.lock.write.empty()) {
    if (locker.dated_ && is_page) date_grant(hold, lock, now);
    locker.runs_ -= hold.lock.runs();
    locker.weight_ -= hold.lock.weight();
  }
  if (hold.lock.only_intends() && !lock.only_intends()) hold.since = now;
  hold.lock.add(lock);
  locker.runs_ += hold.lock.runs();
  locker.weight_ += hold.lock.weight();
  locker.reads_widely_ |= !is_page && lock.read.objects.is_all();
  ++grants_;
}

void LockTable::date_grant(Hold& hold, const Lock& lock, Time now) const {
  std::vector<Grant>& grants = hold.grants;
  std::size_t& weight = hold.locker->weight_;
  const auto append = [&](Time when, const Lock& granted) {
    weight += grants.emplace_back(Grant{when, granted}).lock.weight();
  };
  const auto join = [&](Grant& grant, const Lock& more) {
    weight -= grant.lock.weight();
    grant.lock.add(more);
    weight += grant.lock.weight();
  };
  if (grants.empty()) {
    if (now - hold.since < same_time) return;
    grants.reserve(2);
    append(hold.since, hold.lock);
  }
  if (now - grants.back().when < same_time) return join(grants.back(), lock);
  append(now, lock);
  auto recent = grants.begin() + 1;
  Lock old;  // The first may be large, so it is widened only once.
  for (; now - recent->when > memory_; ++recent) {
    old.add(recent->lock);
    weight -= recent->lock.weight();
  }
  if (recent != grants.begin() + 1) join(grants.front(), old);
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
  if (locker.stalled()) --stalled_;
  for (const Wait& wait : locker.waits_) {
    for (Queue* queue : {&wait.entry->queue, &wait.entry->barring, &wait.entry->readers}) {
      const auto place = std::ranges::lower_bound(*queue, wait.ticket, {}, &Wait::ticket);
      if (place != queue->end() && *place == &wait) queue->erase(place);
    }
    if (!wait.lock.only_intends()) --wait.entry->explicit_waits;
    erase_if_unused(*wait.entry);
  }
  locker.certifying_ = false;
  locker.waits_.clear();
  locker.unsettled_.clear();
  wake_watchers(locker);
}

void LockTable::wake_watchers(Locker& locker) {
  woken_.insert(woken_.end(), locker.watchers_.begin(), locker.watchers_.end());
  locker.watchers_.clear();
}

void LockTable::erase_if_unused(const Entry& entry) {
  if (entry.holds.empty() && entry.queue.empty()) slots_.erase(Granule{entry.granule});
}

}  // namespace strake::core
