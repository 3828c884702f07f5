#pragma once
#include <array>
#include <atomic>
#include <memory>

#include "coherence/churn.hpp"
#include "coherence/held_objects.hpp"
#include "coherence/mailbox.hpp"
#include "coherence/page_counts.hpp"
#include "model/role.hpp"

namespace strake::coherence {

using SessionId = std::uint64_t;
using protocol::Standing;

// A session, as the copy table knows it. Forget it before destroying it.
class Holder {
 public:
  Holder(SessionId session, Role role, const VisibleState& visible, MailboxLimits limits, Time now)
      : id(session), mailbox(visible, limits, now), role_(role) {}

  // S6: it has kept a writer of `page` waiting, and would hold up each write. For a while it
  // retains neither that page nor any near what others write.
  void distrust(PageId page, Time until) {
    slow_page_ = page;
    distrusted_until_ = until;
  }

  [[nodiscard]] bool is_limited() const { return role_ == Role::limited; }

  const SessionId id;
  Mailbox mailbox;

 private:
  friend class CopyTable;
  const Role role_;
  std::atomic<PageId> slow_page_ = 0;
  std::atomic<Time> distrusted_until_ = Time::min();
  std::atomic<std::size_t> held_ = 0;  // What its narrow copies take of the table.
  Latch latch_;
  // For each run that it has an entry in, where that was last seen.
  HashMap<std::uint32_t, std::uint32_t> runs_ STRAKE_GUARDED_BY(latch_);
  bool forgotten_ STRAKE_GUARDED_BY(latch_) = false;
};

// The directory for cache coherence: which sessions cache all or part of which pages. Clients tend
// to cache neighbouring pages, so it has one entry for each session and run of 64 pages, with three
// bits a page. Of a *narrow* copy it also knows which objects that holds. Any other copy counts as
// holding all of its page. Thread-safe.
//
// 1. A tracked copy gets a notice of each commit by another session to an object that it holds.
// 2. No other session retains a commit's objects from contest() until its notices are posted (N4).
// 3. A narrow copy holds all that its client can have learnt since the copy was last evicted (N18).
class CopyTable {
 public:
  struct Wish {
    PageId page = 0;
    protocol::Keep keep = protocol::Keep::no;
    protocol::PageReply* reply = nullptr;            // The answer goes there.
    const protocol::PageRequest* request = nullptr;  // If the client named the page.
  };
  struct Copy {
    PageId page = 0;
    SessionId holder = 0;
    const PageRedo* redo = nullptr;  // Null if the server is yet to write it.
  };
  struct Contest {
    std::size_t pages = 0;
    SmallVector<Copy, 8> demoted;  // By page.
  };
  // So many other sessions had a copy of a page that has changed.
  struct Outdated {
    PageId page = 0;
    std::size_t copies = 0;
  };
  using OutdatedPages = SmallVector<Outdated, 128>;

  // `unrest` is how long another session's write counts against retaining its page's neighbours.
  CopyTable(const Store& store, std::size_t capacity, Duration unrest)
      : store_(store), capacity_(capacity), unrest_(unrest) {}

  // For copies that were gathered at `state`. It never lowers a standing.
  void track(Holder& holder, std::span<const Wish> wishes, CommitNumber state, Time now);
  void evict(Holder& holder, std::span<const PageId> pages);
  // Its retained copies become merely tracked.
  void demote_all(Holder& holder);
  // Forgets up to `budget` of a holder's runs, deducting them. Says whether all are gone.
  bool forget(Holder& holder, std::size_t& budget);

  // Bars new retained copies of the first of `pages`, which ascend, and demotes those of other
  // sessions that hold what `parts` change. It goes on until pages and demoted copies come to
  // `most`.
  [[nodiscard]] Contest contest(std::span<const PageId> pages, std::span<const Redo> parts,
                                SessionId writer, std::size_t most);
  // For a page that is contested: it takes one more settle().
  void prolong_contest(PageId page);
  // Ends one contest of each. A page is barred until all of its contests have ended.
  void settle(std::span<const PageId> pages);
  [[nodiscard]] bool is_contested(PageId page);

  // Posts notices to every other session that holds what has changed of those pages, which ascend
  // and are contested, and deducts them from `budget`. Once that is spent it takes only a step for
  // each run and holder: the notices name no objects, so the copies are tracked no more.
  // The commit need not be forced yet. If `redos` lie in its `last_part`, as that is logged, the
  // notices can bring their redo.
  [[nodiscard]] OutdatedPages publish(std::span<const PageRedo> redos, CommitNumber commit,
                                      SessionId writer, std::size_t& budget, Time now,
                                      Bytes last_part = {});

  [[nodiscard]] std::size_t size() const { return size_; }
  // What narrow copies take, in ranges of objects.
  [[nodiscard]] std::size_t held_ranges() const { return held_; }

 private:
  using RunIndex = std::uint32_t;
  using Place = HeldObjects::Place;

  static constexpr PageId run_pages = 64;
  static constexpr std::size_t shard_count = 1024;
  static constexpr std::size_t shortcut_count = 16 * shard_count;
  // With more holders than this, a busy node's notices cost more than sending it whole does.
  static constexpr std::size_t crowd = 16;
  // A run takes about three times the memory of one of its entries.
  static constexpr std::size_t run_load = 3;
  static constexpr std::size_t ranges_per_entry = 8;   // Of narrow copies, in the same memory.
  static constexpr std::size_t entries_per_step = 32;  // That are only looked at.
  // How long others' writes count against a holder that is distrusted.
  static constexpr Duration long_unrest = std::chrono::minutes(1);

  struct Entry {
    Holder* holder = nullptr;  // Null if its place is vacant.
    std::uint64_t retained = 0;
    std::uint64_t narrow = 0;
  };

  // Of the narrow copies in one run.
  struct Narrow {
    std::array<HeldObjects, run_pages> pages;
    std::size_t copies = 0;
  };
  static constexpr std::size_t narrow_load = sizeof(Narrow) / sizeof(ObjectSet::Range);

  // Entries keep their places, so that a holder finds its own among hundreds at once, until most
  // of the places are vacant.
  struct Run {
    RunIndex index = 0;
    std::vector<Entry> entries;
    std::vector<std::uint64_t> cached;  // For each entry. A commit goes through all of these.
    std::vector<Place> vacant;
    std::unique_ptr<Narrow> narrow;  // While it has such copies.
    PageCounts contests;
    std::uint64_t ever_retained = 0;  // Since the page was last contested.
    std::uint64_t ever_cached = 0;    // Since a commit last found that nobody had the page.
    SessionId writer = 0;             // Who last committed to any of its pages, and when.
    Time written;
    // The last commit that was posted here, and the pages of posted ones that are still contested.
    CommitNumber last_posted = 0;
    std::uint64_t posted = 0;
    Churn churn;  // Of the nodes of trees, as one session after another writes them.

    [[nodiscard]] bool unused() const { return entries.empty() && contests.above_zero() == 0; }
    [[nodiscard]] Place add(Holder& holder);
    // The holder has an entry. This corrects `place` if that has moved.
    void find(const Holder& holder, Place& place) const;
    void remove(Place place);
    [[nodiscard]] HeldObjects& held(PageId page) const { return narrow->pages[page % run_pages]; }
    // The narrow copies of its page that hold something that `redo` changes.
    [[nodiscard]] HeldObjects::Places reached_by(const PageRedo& redo) const;
    // Starts the memory misses of reached_by().
    void warm_held(std::uint64_t pages) const;
  };

  struct alignas(64) Shard {
    Latch latch;
    HashMap<RunIndex, std::unique_ptr<Run>> runs STRAKE_GUARDED_BY(latch);
  };

  // The way to the last used of the runs that share it, which are all in one shard. It changes
  // under that latch. It is read without, so that the memory misses of many runs overlap.
  struct Shortcut {
    std::atomic<Run*> run = nullptr;
    std::atomic<Hint> entries = 0;
    std::atomic<Hint> cached = 0;
  };
  class Publication;

  static constexpr RunIndex run_of(PageId page) { return page / run_pages; }
  static constexpr std::uint64_t bit(PageId page) { return std::uint64_t{1} << page % run_pages; }
  static constexpr std::uint64_t bits_of(std::span<const PageId> pages) {
    std::uint64_t bits = 0;
    for (const PageId page : pages) bits |= bit(page);
    return bits;
  }
  [[nodiscard]] Shard& shard_of(RunIndex index) { return shards_[index % shards_.size()]; }

  [[nodiscard]] Shortcut& shortcut_to(RunIndex index) { return shortcuts_[index % shortcut_count]; }

  // Calls `each(index, some)` for each stretch of `items` whose pages are in one run. Well before
  // that it warms the run, and calls `warm_entries(index, shortcut)`. The caller holds any latch
  // that the two need.
  template <class Item, class WarmEntries, class Each>
  void for_each_run(std::span<const Item> items, WarmEntries warm_entries,
                    Each each) STRAKE_UNCHECKED;
  static void warm_entry_of(const Holder& holder, RunIndex index, const Shortcut& shortcut)
      STRAKE_REQUIRES(holder.latch_);

  // Makes it if need be.
  [[nodiscard]] Run& run_in(Shard& shard, RunIndex index) STRAKE_REQUIRES(shard.latch);
  void drop_if_unused(Shard& shard, const Run& run) STRAKE_REQUIRES(shard.latch);
  static void demote(Run& run, PageId page, std::span<const Redo> parts, SessionId writer,
                     Contest& contest);

  // These three are called under the run's latch. The first adds what a reply will teach a narrow
  // copy, as a new one is if its client asked for a part. It says whether the copy may take the
  // reply.
  [[nodiscard]] bool learn(Run& run, Place place, const Wish& wish);
  // The copy becomes narrow, or stays so, unless `objects` are too many and `may_widen`.
  void hold(Run& run, Place place, PageId page, const ObjectSet& objects, bool may_widen);
  // These copies count as holding all of their pages again.
  void widen(Run& run, Place place, std::uint64_t pages);

  void track_in_run(Holder& holder, std::span<const Wish> wishes, CommitNumber state, Time now)
      STRAKE_REQUIRES(holder.latch_);
  // Nothing if there is no room.
  [[nodiscard]] std::optional<Place> place_for(Holder& holder, RunIndex index, Run& run)
      STRAKE_REQUIRES(holder.latch_);
  [[nodiscard]] bool may_retain(const Holder& holder, const Run& run, const Wish& wish,
                                Time now) const;
  // Says whether the holder has nothing left in the run.
  bool remove(const Holder& holder, RunIndex index, Place& place, std::uint64_t pages);

  const Store& store_;
  const std::size_t capacity_;
  const Duration unrest_;
  std::array<Shard, shard_count> shards_;
  std::vector<Shortcut> shortcuts_{shortcut_count};
  alignas(64) std::atomic<std::size_t> size_ = 0;  // Entries.
  std::atomic<std::size_t> runs_ = 0;
  std::atomic<std::size_t> held_ = 0;
};

}  // namespace strake::coherence
