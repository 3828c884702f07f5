#pragma once
#include <limits>
#include <list>
#include <memory>
#include <span>
#include <vector>

#include "base/containers.hpp"
#include "base/time.hpp"
#include "core/locks/sole_holds.hpp"

namespace strake::core {

enum class Level : std::uint8_t {
  database,
  file,
  page,
  neighbourhood,  // Of 64 pages. It is outside the hierarchy and guards nothing: reruns queue
                  // there.
};

struct Granule {
  Level level = Level::database;
  std::uint32_t id = 0;

  [[nodiscard]] static Granule of(FileId file) {
    return {Level::file, static_cast<std::uint32_t>(file)};
  }
  [[nodiscard]] static Granule of(PageId page) { return {Level::page, page}; }
  [[nodiscard]] static Granule near(ObjectId object) {
    return {Level::neighbourhood, page_of(object) / 64};
  }
  bool operator==(const Granule&) const = default;
  friend std::size_t hash_value(Granule granule) {
    return std::size_t{granule.id} << 2 | static_cast<std::size_t>(granule.level);
  }
};

[[nodiscard]] inline ObjectId object_in(Granule granule, Serial serial) {
  return granule.level == Level::page ? object_id(granule.id, serial) : ObjectId{};
}

class Locker;

// Someone whom a locker waits for.
struct Blocker {
  Locker* locker = nullptr;
  ObjectId object{};               // Zero if the granule is not a page.
  std::optional<Time> held_since;  // Nothing if it is only ahead in the queue.
};

// A look at a locker's lock, if it has one. It is good until the table next changes.
class HeldLock {
 public:
  explicit HeldLock(const Lock* in_entry = nullptr) : in_entry_(in_entry) {}
  explicit HeldLock(Lock sole) : sole_(std::move(sole)) {}

  explicit operator bool() const { return sole_ || in_entry_ != nullptr; }
  const Lock* operator->() const { return sole_ ? &*sole_ : in_entry_; }
  const Lock& operator*() const { return *operator->(); }

 private:
  const Lock* in_entry_ = nullptr;
  std::optional<Lock> sole_;  // A copy, since that is small.
};

// The lock manager: which transactions hold, and which wait for, each lockable unit (a *granule*).
// Locking is two-version (core/locks/lock.hpp): readers go on beside a writer until it *certifies*,
// which makes its write locks exclusive so that it can commit.
//
// 1. No two holds on a granule conflict.
// 2. A locker waits either for one lock, or to certify all that it writes.
// 3. A waiter yields to the conflicting waiters ahead of it, except those that wait for it. So a
//    certifier holds back new readers, and cannot starve earlier ones.
// 4. Locks are certified all at once, and a certified locker never waits again.
// 5. A waiter watches just one of its blockers, so a release wakes few however long the queue.
// 6. Writers that queue for one object go in relays, with no readers between them. Otherwise each
//    would outwait a new crowd of readers, and a long queue would hardly shrink.
// 7. A certifier looks again only at the granules where it was blocked, or where a reader has come.
// 8. Once a release has begun, the locker's holds count for nothing, though they go in slices.
// 9. Most pages only ever have one holder, who keeps its lock among its SoleHolds. An entry, with
//    its queues, is made only when a second locker comes, or the first gives part of its lock up,
//    or the lock has many runs.
// 10. While an object's writer is lenient, neither it nor its relay holds back a quick reader.
// 11. Nor does a certifier hold back a reader that it already awaits, which would be a deadlock.
class LockTable {
 public:
  static constexpr std::size_t unlimited = std::numeric_limits<std::size_t>::max();

  // It knows when each object was locked, for at least `memory`.
  explicit LockTable(Duration memory = std::chrono::seconds(1)) : memory_(memory) {}

  // Grants the lock, or else queues for it: watch(), and ask again when woken.
  [[nodiscard]] bool acquire(Locker& locker, Granule granule, const Lock& lock, Time now);
  // Grants it only if it need not wait. For a locker that is not waiting.
  [[nodiscard]] bool try_acquire(Locker& locker, Wish& wish, Time now);
  // Leaves the queues.
  void stop_waiting(Locker& locker);
  // Whether a committer changes a page, which it may have locked for update and then left alone.
  using Changes = bool (*)(const Locker& committer, PageId page);
  static bool all_locked(const Locker& /*committer*/, PageId /*page*/) { return true; }
  // If not, the next two find nothing there.
  [[nodiscard]] bool is_locked(PageId page) const { return slots_.contains(Granule::of(page)); }
  // An object in `read` that a certified writer has overwritten.
  [[nodiscard]] std::optional<ObjectId> overwritten(const Locker& reader, PageId page,
                                                    const ObjectSet& read,
                                                    Changes changes = all_locked) const;
  // An object in `read` that a writer is waiting to certify, and would hold the reader back from.
  [[nodiscard]] std::optional<ObjectId> being_certified(const Locker& reader, PageId page,
                                                        const ObjectSet& read,
                                                        Changes changes = all_locked) const;
  // Records a read that has already happened and is not overwritten, ahead of the queue.
  void impose(Locker& locker, Wish& read, Time now);
  // Likewise an intention, for page locks that it has had `since`.
  void impose(Locker& locker, Granule granule, const Lock& intention, Time since);
  [[nodiscard]] bool holds(const Locker& locker, Granule granule) const;
  [[nodiscard]] HeldLock lock_of(const Locker& locker, Granule granule) const;

  // Queues to turn X into C, IX into IC and SIX into SIC, for `most` more of the locks that have
  // entries. Says whether that was all of them.
  bool await_certification(Locker& locker, std::size_t most = unlimited);
  // Does so, once nothing blocks the locker.
  void certify(Locker& locker);
  // Ending it may close a cycle of waits through the locker.
  void set_lenient(Locker& locker, bool lenient);
  void release_reads(Locker& locker);
  void release_reads(Locker& locker, PageId page, const ObjectSet& objects);
  // Takes one lock from a locker. One that has begun to certify keeps those on what it writes.
  void revoke(Locker& locker, Granule granule);
  // Likewise leaves it only its read locks on the objects. Says whether it had a write lock too.
  bool demote(Locker& locker, PageId page, const ObjectSet& objects);
  // Has its lock on the page hold no readers back. Says whether that did.
  bool admit_readers(Locker& locker, PageId page);
  // Whoever has the object's write lock, if anyone has.
  [[nodiscard]] Locker* writer_of(ObjectId object) const;
  // Releases all of its locks, and frees `most` of them. Call it again until it says that was all.
  bool release(Locker& locker, std::size_t most = unlimited);

  [[nodiscard]] static bool blocked(const Locker& locker);
  [[nodiscard]] static std::vector<Blocker> holders_blocking(const Locker& locker);
  // Has take_woken() name a blocked locker once the nearest of its blockers moves on. If no waiter
  // is in its way, gives the holders that are: it falls to this locker to outwait them. So it does
  // for a certifier that is the nearest waiter, and also holds what it wants.
  [[nodiscard]] static std::vector<Blocker> watch(Locker& locker);
  // Likewise once `blocker` does.
  static void follow(const Locker& locker, Locker& blocker);
  // For a certifier: the first of several that queue to write what it writes, or null.
  [[nodiscard]] static const Locker* successor(const Locker& locker);
  // The members of a cycle of waits through `locker`, or nothing.
  [[nodiscard]] static std::vector<Blocker> find_deadlock(Locker& locker);
  // The ids of waiters that may have become unblocked.
  [[nodiscard]] std::vector<std::uint64_t> take_woken() { return std::exchange(woken_, {}); }
  [[nodiscard]] bool has_woken() const { return !woken_.empty(); }

  // The lockers that wait to read or to certify. One that queues to write has a turn coming.
  [[nodiscard]] std::size_t stalled() const { return stalled_; }
  // Whether `count` of those hold or await the granule.
  [[nodiscard]] bool has_stalled(Granule granule, std::size_t count) const;

  [[nodiscard]] std::size_t size() const { return slots_.size(); }
  [[nodiscard]] std::uint64_t grants() const { return grants_; }

 private:
  friend class Locker;
  friend class WaitChecker;  // The simulator's.
  struct Entry;

  // What was added to a hold at about one time.
  struct Grant {
    Time when;
    Lock lock;
  };

  struct Hold {
    Locker* locker = nullptr;
    Entry* entry = nullptr;
    std::uint32_t position = 0;  // In entry->holds.
    bool to_certify = false;     // Its locker has queued there to certify it.
    Time since;
    Lock lock;
    std::vector<Grant> grants;  // Oldest first. Empty if they all came at `since`.
  };

  struct Wait {
    Locker* locker = nullptr;
    Entry* entry = nullptr;
    Lock lock;
    std::uint64_t ticket = 0;  // Rises along the queue.
    bool listed = false;       // In its locker's `unsettled_`.
  };

  // Where a search of a queue stops, and whether it passed over a waiter by rule 3's exception.
  struct Scan {
    std::uint64_t from_ticket = 0;
    bool passed_over = false;
  };

  using Queue = SmallVector<Wait*, 1>;  // By ticket.

  struct Entry {
    Granule granule;
    SmallVector<Hold*, 2> holds;
    SmallVector<Hold*, 2> writers;  // The holds that do more than intend to write.
    Queue queue;
    // Parts of the queue, so that a long one is seldom searched: those that hold readers back, and
    // those that only read, which are all that a certifier can find in its way.
    Queue barring;
    Queue readers;
    std::size_t explicit_holds = 0;  // Holds that do more than intend.
    std::size_t explicit_waits = 0;
  };

  // It has either an entry or a sole holder.
  struct Slot {
    std::unique_ptr<Entry> entry;
    Locker* sole = nullptr;
    SoleHolds::Place place = 0;
  };

  // The next `most` holds of a pass over those that the locker had when the pass began.
  [[nodiscard]] static std::span<Hold* const> next_holds(Locker& locker, std::size_t most);
  // Grants the wish if no other locker has come to the page. Otherwise gives its entry.
  [[nodiscard]] Entry* grant_if_alone(Locker& locker, Wish& wish, Time now);
  // Takes away a sole hold that no longer counts.
  static void vacate(Slot& slot);
  // Makes it if need be, and moves a sole hold into it.
  Entry& entry_of(Slot& slot, Granule granule);
  [[nodiscard]] Hold& entered_hold(Locker& locker, Granule granule);
  // What its locker did to all its locks before this one was in an entry.
  static void catch_up(Hold& hold);
  // Grants the lock unless it must wait. The locker is not in that entry's queue.
  [[nodiscard]] bool try_grant(Locker& locker, Entry& entry, const Lock& lock, Time now);
  // An object in `read` that the page's sole holder writes.
  [[nodiscard]] static std::optional<ObjectId> written_by_sole(const Slot& slot, PageId page,
                                                               const ObjectSet& read);
  Hold& grant(Locker& locker, Entry& entry, const Lock& lock, Time now);
  void widen(Hold& hold, const Lock& lock, Time now);
  static void queue_to_certify(Hold& hold);
  void date_grant(Hold& hold, const Lock& lock, Time now) const;
  static void unsettle(Wait& wait);
  void drop(Hold& hold);
  static void enqueue(Wait& wait);
  static void insert(Queue& queue, Wait& wait);
  void begin_relay(const Hold& hold);
  void wake_watchers(Locker& locker);
  void wake_quick_readers(const Entry& entry);
  void erase_if_unused(const Entry& entry);

  // The rest are in lock_search.cpp.
  [[nodiscard]] static bool must_wait(const Locker& locker, const Entry& entry, const Lock& lock,
                                      std::uint64_t ticket);
  // By rules 10 and 11.
  [[nodiscard]] static bool lets_pass(const Locker& writer, const Locker& reader);
  // Whether those let `lock` pass `other`, with which it conflicts.
  [[nodiscard]] static bool passes(const Locker& locker, const Entry& entry, const Lock& lock,
                                   const Lock& other);
  [[nodiscard]] static bool may_be_in_cycle(const Locker& locker);
  [[nodiscard]] static Blocker dated(Blocker holder, const Wait& wait);

  // These call `visit(Blocker)` until it returns true, and say whether it did. Waiters are visited
  // from the nearest to the front of the queue. One that is not queued has ticket 0.
  template <class Visit>
  static bool any_holder(const Locker& locker, const Entry& entry, const Lock& lock, Visit visit,
                         Scan* scan = nullptr);
  template <class Visit>
  static bool any_waiter(const Locker& locker, const Entry& entry, const Lock& lock,
                         std::uint64_t ticket, Visit visit, Scan* scan = nullptr);
  // Likewise `visit(Wait)`, for those that may be blocked.
  template <class Visit>
  static bool any_unsettled(const Locker& locker, Visit visit);

  Duration memory_;
  HashMap<Granule, Slot> slots_;
  std::vector<std::uint64_t> woken_;
  std::uint64_t grants_ = 0;
  std::size_t stalled_ = 0;
};

// A transaction, as the lock table knows it. Release it before destroying it.
class Locker {
 public:
  explicit Locker(std::uint64_t id) : id_(id) {}

  [[nodiscard]] std::uint64_t id() const { return id_; }
  [[nodiscard]] std::size_t lock_count() const { return holds_.size() + sole_.pages(); }
  // The sums of Lock::runs() and Lock::weight() over what it has been granted.
  [[nodiscard]] std::size_t runs() const { return runs_ + sole_.runs(); }
  [[nodiscard]] std::size_t weight() const { return weight_ + sole_.weight(); }
  // Nobody will ask when it took its later locks.
  void stop_dating_grants() { dated_ = false; }
  [[nodiscard]] bool waiting() const { return certifying_ || !waits_.empty(); }
  // Whether it waits for a lock there. A certifier's waits are for locks that it already holds.
  [[nodiscard]] bool awaits(Granule granule) const {
    return !waits_.empty() && !waits_.front().lock.certified &&
           waits_.front().entry->granule == granule;
  }
  [[nodiscard]] bool waits_in_relay() const {
    return !waits_.empty() && waits_.front().lock.bars_readers;
  }
  // Its hold there, unless that is a sole one. A lock on a file or the database never is.
  [[nodiscard]] const Lock* lock_in_entry(Granule granule) const {
    const auto* hold = hold_on(granule);
    return hold != nullptr ? &hold->lock : nullptr;
  }
  // Calls `each(PageId, bool reads, bool writes, Time since)` at least once for each page that it
  // holds or awaits. It may also name some that it has given up.
  template <class Each>
  void for_each_page_lock(Time now, Each each) const {
    sole_.for_each_grant(each);
    const auto tell = [&](Granule granule, const Lock& lock, Time since) {
      if (granule.level == Level::page)
        each(granule.id, !lock.read.empty(), !lock.write.empty(), since);
    };
    for (const auto& [granule, hold] : holds_) tell(granule, hold->lock, hold->since);
    for (const LockTable::Wait& wait : waits_) tell(wait.entry->granule, wait.lock, now);
  }
  // It is about to lock so many pages.
  void reserve(std::size_t pages) { sole_.reserve(pages); }
  [[nodiscard]] bool has_released_reads() const { return released_reads_; }
  // Its read locks are likely to be brief.
  void set_quick() { quick_ = true; }
  [[nodiscard]] bool lenient() const { return lenient_; }
  // Whether it has locked all of a file, or of the database, for reading.
  [[nodiscard]] bool reads_widely() const { return reads_widely_; }

 private:
  friend class LockTable;
  friend class WaitChecker;

  [[nodiscard]] LockTable::Hold* hold_on(Granule granule) const {
    const auto* hold = find_in(holds_, granule);
    return hold != nullptr ? hold->get() : nullptr;
  }

  [[nodiscard]] bool stalled() const {
    return certifying_ || (!waits_.empty() && waits_.front().lock.write.empty());
  }

  std::uint64_t id_;
  bool quick_ = false;
  bool lenient_ = false;
  bool certifying_ = false;
  bool certified_ = false;
  bool released_reads_ = false;
  bool released_ = false;
  bool reads_widely_ = false;
  bool dated_ = true;
  std::size_t runs_ = 0;  // Of `holds_`, as is the next.
  std::size_t weight_ = 0;
  HashMap<Granule, std::unique_ptr<LockTable::Hold>> holds_;  // Those in entries.
  std::list<LockTable::Wait> waits_;
  mutable std::vector<LockTable::Wait*> unsettled_;  // The waits that may be blocked.
  std::vector<std::uint64_t> watchers_;
  SmallVector<LockTable::Hold*, 4> pass_;
  std::size_t passed_ = 0;
  SoleHolds sole_;
};

}  // namespace strake::core
