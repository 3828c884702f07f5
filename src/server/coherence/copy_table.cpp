#include "coherence/copy_table.hpp"

#include <algorithm>
#include <bit>

#include "base/check.hpp"
#include "base/probe.hpp"
#include "base/steps.hpp"
#include "model/limits.hpp"

namespace strake::coherence {
namespace {

// More would not stay in the nearest cache.
constexpr std::size_t runs_warmed_at_once = 16;
// Of a run's entries. The processor brings the rest by itself.
constexpr std::size_t entry_bytes_warmed = 1024;

PageId page_in(PageId page) { return page; }
PageId page_in(const auto& item) { return item.page; }

constexpr auto warm_no_entries = [](auto /*run*/, const auto& /*shortcut*/) {};

constexpr auto warm_first_entries = [](auto /*run*/, const auto& shortcut) {
  const Hint cached = shortcut.cached.load(std::memory_order_relaxed);
  if (cached == 0) return;
  // NOLINTNEXTLINE(performance-no-int-to-ptr): nothing is read there.
  warm({reinterpret_cast<const std::byte*>(cached), entry_bytes_warmed}, entry_bytes_warmed);
};

// A needless store would take the line out of the other processors' caches.
void update(std::atomic<Hint>& hint, const void* item) {
  if (hint.load(std::memory_order_relaxed) != hint_of(item)) {
    hint.store(hint_of(item), std::memory_order_relaxed);
  }
}

// The server adds redo of its own to some of these, after the commit has contested them.
bool is_system_page(PageId page) {
  return extent_of(page) < system_files && page % extent_pages < system_pages;
}

const PageRedo* redo_for(PageId page, std::span<const Redo> parts) {
  const auto part = std::ranges::partition_point(parts, [&](const Redo& some) {
    return !some.pages().empty() && some.pages().back().page < page;
  });
  if (part == parts.end()) return nullptr;
  const auto redo = std::ranges::lower_bound(part->pages(), page, {}, &PageRedo::page);
  return redo != part->pages().end() && redo->page == page ? &*redo : nullptr;
}

}  // namespace

CopyTable::Place CopyTable::Run::add(Holder& holder) {
  if (vacant.empty()) {
    entries.push_back({&holder});
    cached.push_back(0);
    return static_cast<Place>(entries.size() - 1);
  }
  const Place place = vacant.back();
  vacant.pop_back();
  entries[place] = {&holder};
  return place;
}

void CopyTable::Run::find(const Holder& holder, Place& place) const {
  if (place >= entries.size() || entries[place].holder != &holder) {
    place = std::ranges::find(entries, &holder, &Entry::holder) - entries.begin();
  }
}

void CopyTable::Run::remove(Place place) {
  entries[place] = {};
  vacant.push_back(place);
  if (2 * vacant.size() <= entries.size()) return;
  Place kept = 0;
  std::vector<Place> moved(entries.size());
  for (std::size_t from = 0; from < entries.size(); ++from) {
    if (entries[from].holder == nullptr) continue;
    moved[from] = kept;
    entries[kept] = entries[from];
    cached[kept++] = cached[from];
  }
  if (narrow) {
    for (HeldObjects& page : narrow->pages) page.renumber(moved);
  }
  entries.resize(kept);
  cached.resize(kept);
  entries.shrink_to_fit();
  cached.shrink_to_fit();
  vacant = std::vector<Place>();
}

HeldObjects::Places CopyTable::Run::reached_by(const PageRedo& redo) const {
  HeldObjects::Places places;
  if (narrow && !redo.clears) return held(redo.page).holders_of(redo.objects);
  for (Place place = 0; narrow && place < entries.size(); ++place) places.push_back(place);
  return places;
}

void CopyTable::Run::warm_held(std::uint64_t pages) const {
  for (; narrow && pages != 0; pages &= pages - 1) narrow->pages[std::countr_zero(pages)].warm();
}

template <class Item, class WarmEntries, class Each>
void CopyTable::for_each_run(std::span<const Item> items, WarmEntries warm_entries, Each each) {
  while (!items.empty()) {
    SmallVector<std::pair<RunIndex, std::span<const Item>>, runs_warmed_at_once> stretches;
    while (!items.empty() && stretches.size() < runs_warmed_at_once) {
      const RunIndex index = run_of(page_in(items.front()));
      const auto end = std::ranges::find_if(
          items, [&](const Item& item) { return run_of(page_in(item)) != index; });
      stretches.emplace_back(index, std::span(items.begin(), end));
      items = {end, items.end()};
      warm_one(shortcut_to(index));
      warm_to_write(hint_of(&shard_of(index)), sizeof(Latch));
    }
    for (const auto& [index, some] : stretches) {
      const Shortcut& shortcut = shortcut_to(index);
      warm_to_write(hint_of(shortcut.run.load(std::memory_order_relaxed)), sizeof(Run));
      warm_entries(index, shortcut);
    }
    for (const auto& [index, some] : stretches) each(index, some);
  }
}

void CopyTable::warm_entry_of(const Holder& holder, RunIndex index, const Shortcut& shortcut) {
  const Place* place = find_in(holder.runs_, index);
  if (place == nullptr) return;
  const auto warm_in = [&](const std::atomic<Hint>& array, std::size_t size) {
    warm_to_write(array.load(std::memory_order_relaxed) + (*place * size), size);
  };
  warm_in(shortcut.entries, sizeof(Entry));
  warm_in(shortcut.cached, sizeof(std::uint64_t));
}

CopyTable::Run& CopyTable::run_in(Shard& shard, RunIndex index) {
  Shortcut& shortcut = shortcut_to(index);
  Run* run = shortcut.run.load(std::memory_order_relaxed);
  if (run == nullptr || run->index != index) {
    std::unique_ptr<Run>& owned = shard.runs[index];
    if (!owned) {
      owned = std::make_unique<Run>(Run{.index = index});
      ++runs_;
    }
    run = owned.get();
    shortcut.run.store(run, std::memory_order_relaxed);
  }
  update(shortcut.entries, run->entries.data());
  update(shortcut.cached, run->cached.data());
  return *run;
}

void CopyTable::drop_if_unused(Shard& shard, const Run& run) {
  if (!run.unused()) return;
  const RunIndex index = run.index;
  shortcut_to(index).run.store(nullptr, std::memory_order_relaxed);
  shard.runs.erase(index);
  --runs_;
}

void CopyTable::track(Holder& holder, std::span<const Wish> wishes, CommitNumber state, Time now) {
  if (wishes.empty()) return;
  const Latched latched(holder.latch_);
  if (holder.forgotten_ || holder.mailbox.is_behind()) return;
  for_each_run(
      wishes,
      [&](RunIndex index, const Shortcut& shortcut)
          STRAKE_REQUIRES(holder.latch_) { warm_entry_of(holder, index, shortcut); },
      [&](RunIndex /*index*/, std::span<const Wish> some)
          STRAKE_REQUIRES(holder.latch_) { track_in_run(holder, some, state, now); });
}

void CopyTable::track_in_run(Holder& holder, std::span<const Wish> wishes, CommitNumber state,
                             Time now) {
  const RunIndex index = run_of(wishes.front().page);
  Shard& shard = shard_of(index);
  const Latched latched(shard.latch);
  Run& run = run_in(shard, index);
  std::optional<Place> place;
  for (const Wish& wish : wishes) {
    // N6: a later commit's notices may already have been posted, even before it is indexed.
    if (store_.head(wish.page) > state) continue;
    if (run.last_posted > state && (run.posted & bit(wish.page)) != 0) continue;
    if (run.churn.is_busy(bit(wish.page), now) && run.entries.size() > crowd) continue;
    if (!place) place = place_for(holder, index, run);
    if (!place) break;
    if (!learn(run, *place, wish)) continue;
    Entry* const entry = &run.entries.at(*place);
    run.cached[*place] |= bit(wish.page);
    run.ever_cached |= bit(wish.page);
    wish.reply->narrow = (entry->narrow & bit(wish.page)) != 0;
    if (may_retain(holder, run, wish, now)) {
      entry->retained |= bit(wish.page);
      run.ever_retained |= bit(wish.page);
    }
    const bool retained = (entry->retained & bit(wish.page)) != 0;
    wish.reply->standing = retained ? Standing::retained : Standing::unretained;
  }
  drop_if_unused(shard, run);
}

bool CopyTable::learn(Run& run, Place place, const Wish& wish) {
  const Entry& entry = run.entries[place];
  const std::uint64_t page = bit(wish.page);
  const bool is_new = (run.cached[place] & page) == 0;
  if (is_new ? wish.request == nullptr || !wish.request->part : (entry.narrow & page) == 0) {
    return true;
  }
  if (is_system_page(wish.page) || place >= HeldObjects::places) return true;
  const ObjectSet before = is_new ? ObjectSet() : run.held(wish.page).of(place);
  ObjectSet objects = before;
  objects.add(wish.reply->covers);
  if (wish.request != nullptr && wish.request->base) objects.add(wish.request->base->known);
  if (!is_new && objects == before) return true;
  // N19: a writer of those may have found that it need not call this copy back.
  if ((entry.retained & run.contests.above_zero() & page) != 0) {
    probe<"retained narrow copy took no more">();
    return false;
  }
  hold(run, place, wish.page, objects, /*may_widen=*/true);
  return true;
}

void CopyTable::hold(Run& run, Place place, PageId page, const ObjectSet& objects, bool may_widen) {
  Entry& entry = run.entries[place];
  const std::size_t room = capacity_ * ranges_per_entry / 2;  // The rest is for tracking at all.
  const bool fits = HeldObjects::size_of(objects) <= limits::narrow_ranges && held_ < room &&
                    entry.holder->held_ < room / 8;
  if (objects.is_all() || (may_widen && !fits)) return widen(run, place, bit(page));
  std::size_t growth = 0;  // It wraps if the set shrinks.
  if (!run.narrow) {
    run.narrow = std::make_unique<Narrow>();
    held_ += narrow_load;
  }
  if ((entry.narrow & bit(page)) == 0) ++run.narrow->copies;
  entry.narrow |= bit(page);
  HeldObjects& held = run.held(page);
  growth -= held.size();
  held.set(place, objects);
  growth += held.size();
  held_ += growth;
  entry.holder->held_ += growth;
}

void CopyTable::widen(Run& run, Place place, std::uint64_t pages) {
  Entry& entry = run.entries[place];
  pages &= entry.narrow;
  if (pages == 0) return;
  entry.narrow &= ~pages;
  std::size_t freed = 0;
  for (; pages != 0; pages &= pages - 1, --run.narrow->copies) {
    HeldObjects& held = run.narrow->pages[std::countr_zero(pages)];
    freed += held.size();
    held.set(place, {});
    freed -= held.size();
  }
  entry.holder->held_ -= freed;
  held_ -= freed + (run.narrow->copies == 0 ? narrow_load : 0);
  if (run.narrow->copies == 0) run.narrow.reset();
}

std::optional<CopyTable::Place> CopyTable::place_for(Holder& holder, RunIndex index, Run& run) {
  if (Place* place = find_in(holder.runs_, index)) {
    run.find(holder, *place);
    return *place;
  }
  // No session may take more than an eighth of the table, and the last quarter is for writers.
  const std::size_t room = capacity_ - (holder.role_ == Role::read_only ? capacity_ / 4 : 0);
  const std::size_t load = size_ + (run_load * runs_) + (held_ / ranges_per_entry);
  if (load >= room || holder.runs_.size() > capacity_ / 8) {
    probe<"copy table full">();
    return std::nullopt;
  }
  ++size_;
  return holder.runs_[index] = run.add(holder);
}

// Retaining saves the holder an exchange at each use, and costs the next writer a callback.
bool CopyTable::may_retain(const Holder& holder, const Run& run, const Wish& wish, Time now) const {
  if (wish.keep < protocol::Keep::retained_if_quiet) return false;
  if ((run.contests.above_zero() & bit(wish.page)) != 0) return false;
  const auto quiet_for = [&](Duration time) {
    return run.writer == 0 || run.writer == holder.id || now - run.written >= time;
  };
  if (now < holder.distrusted_until_.load()) {
    return wish.page != holder.slow_page_ && quiet_for(long_unrest);
  }
  return wish.keep == protocol::Keep::retained || quiet_for(unrest_);
}

void CopyTable::evict(Holder& holder, std::span<const PageId> pages) {
  const Latched latched(holder.latch_);
  for_each_run(
      pages,
      [&](RunIndex index, const Shortcut& shortcut)
          STRAKE_REQUIRES(holder.latch_) { warm_entry_of(holder, index, shortcut); },
      [&](RunIndex index, std::span<const PageId> some) STRAKE_REQUIRES(holder.latch_) {
        const auto run = holder.runs_.find(index);
        if (run != holder.runs_.end() && remove(holder, index, run->second, bits_of(some))) {
          holder.runs_.erase(run);
        }
      });
}

void CopyTable::demote_all(Holder& holder) {
  const Latched latched(holder.latch_);
  for (auto& [index, place] : holder.runs_) {
    Shard& shard = shard_of(index);
    const Latched in_shard(shard.latch);
    Run& run = run_in(shard, index);
    run.find(holder, place);
    run.entries.at(place).retained = 0;
  }
}

bool CopyTable::forget(Holder& holder, std::size_t& budget) {
  const Latched latched(holder.latch_);
  holder.forgotten_ = true;
  for (auto run = holder.runs_.begin(); run != holder.runs_.end() && budget > 0; --budget) {
    remove(holder, run->first, run->second, ~std::uint64_t{0});
    holder.runs_.erase(run++);
  }
  return holder.runs_.empty();
}

bool CopyTable::remove(const Holder& holder, RunIndex index, Place& place, std::uint64_t pages) {
  Shard& shard = shard_of(index);
  const Latched latched(shard.latch);
  Run& run = run_in(shard, index);
  run.find(holder, place);
  run.entries.at(place).retained &= ~pages;
  widen(run, place, pages);
  run.cached[place] &= ~pages;
  if (run.cached[place] != 0) return false;
  run.remove(place);
  --size_;
  drop_if_unused(shard, run);
  return true;
}

CopyTable::Contest CopyTable::contest(std::span<const PageId> pages, std::span<const Redo> parts,
                                      SessionId writer, std::size_t most) {
  Contest contest;
  const auto has_room = [&] { return contest.pages + contest.demoted.size() < most; };
  pages = pages.first(std::min(pages.size(), most));
  for_each_run(pages, warm_no_entries, [&](RunIndex index, std::span<const PageId> some) {
    if (!has_room()) return;
    Shard& shard = shard_of(index);
    const Latched latched(shard.latch);
    Run& run = run_in(shard, index);
    run.warm_held(bits_of(some) & run.ever_retained);
    std::size_t taken = 0;
    for (; taken < some.size() && has_room(); ++taken, ++contest.pages) {
      demote(run, some[taken], parts, writer, contest);
    }
    const std::uint64_t bits = bits_of(some.first(taken));
    if ((run.contests.above_zero() & bits) != 0) probe<"page contested twice at once">();
    run.contests.add(bits);
  });
  return contest;
}

void CopyTable::demote(Run& run, PageId page, std::span<const Redo> parts, SessionId writer,
                       Contest& contest) {
  if ((run.ever_retained & bit(page)) == 0) return;
  run.ever_retained &= ~bit(page);
  const PageRedo* redo = redo_for(page, parts);
  const HeldObjects::Places reached =
      redo != nullptr ? run.reached_by(*redo) : HeldObjects::Places();
  for (Place place = 0; place < run.entries.size(); ++place) {
    Entry& entry = run.entries[place];
    if ((entry.retained & bit(page)) == 0) continue;
    const bool is_spared = redo != nullptr && (entry.narrow & bit(page)) != 0 &&
                           !std::ranges::binary_search(reached, place);
    if (is_spared || entry.holder->id == writer) {
      run.ever_retained |= bit(page);
    } else {
      entry.retained &= ~bit(page);
      contest.demoted.push_back({page, entry.holder->id, redo});
    }
  }
}

void CopyTable::prolong_contest(PageId page) {
  Shard& shard = shard_of(run_of(page));
  const Latched latched(shard.latch);
  run_in(shard, run_of(page)).contests.add(bit(page));
}

void CopyTable::settle(std::span<const PageId> pages) {
  for_each_run(pages, warm_no_entries, [&](RunIndex index, std::span<const PageId> some) {
    Shard& shard = shard_of(index);
    const Latched latched(shard.latch);
    Run& run = run_in(shard, index);
    run.contests.subtract(bits_of(some));
    run.posted &= run.contests.above_zero();
    drop_if_unused(shard, run);
  });
}

bool CopyTable::is_contested(PageId page) {
  Shard& shard = shard_of(run_of(page));
  const Latched latched(shard.latch);
  const auto* run = find_in(shard.runs, run_of(page));
  return run != nullptr && ((*run)->contests.above_zero() & bit(page)) != 0;
}

// One commit's notices in one run, under its shard's latch. Each holder gets all of its own at
// once.
class CopyTable::Publication {
 public:
  Publication(CopyTable& table, Run& run, std::span<const PageRedo> redos, SessionId writer)
      : table_(table), run_(run), redos_(redos) {
    for (const PageRedo& redo : redos) {
      changed_ |= bit(redo.page);
      notices_[redo.page % run_pages] = {&redo};
    }
    find_holders(writer);
  }

  // Chooses the pages whose notices name objects.
  void spend(Bytes last_part, std::size_t& budget, OutdatedPages& outdated) {
    if (budget > 0) count_holders();
    for (const PageRedo& redo : redos_) {
      if (budget == 0) return probe<"notices posted by the run">();
      named_ |= bit(redo.page);
      Mailbox::Notice& notice = notices_[redo.page % run_pages];
      const std::size_t holders = notice.holders;
      if (holders == 0) continue;
      if (!last_part.empty()) {
        notice.logged = {static_cast<std::uint32_t>(redo.records.data() - last_part.data()),
                         static_cast<std::uint32_t>(redo.records.size())};
      }
      outdated.push_back({redo.page, holders});
      steps_taken += holders;
      budget -=
          std::min(budget, holders * (1 + (redo.objects.ranges().size() / Mailbox::few_ranges)));
    }
  }

  void post(CommitNumber commit) {
    for (const auto [place, reached] : others_) {
      const Entry& entry = run_.entries[place];
      check((entry.retained & reached) == 0, "N4: an object changes under no retained lock");
      Mailbox& mailbox = entry.holder->mailbox;
      std::uint64_t tracked = 0;
      if (const std::uint64_t pages = reached & named_; pages != 0) {
        if (!std::has_single_bit(pages)) probe<"several notices posted at once">();
        tracked = mailbox.post_notices(notices_, pages, commit);
      }
      if (const std::uint64_t pages = reached & ~named_; pages != 0) {
        ++steps_taken;
        mailbox.post_changes(run_.index * run_pages, pages, commit);
      }
      teach(place, tracked);
      if (const std::uint64_t lost = reached & ~tracked) {
        table_.widen(run_, place, lost);
        run_.cached[place] &= ~lost;
      }
    }
  }

 private:
  struct Other {
    Place place;
    std::uint64_t reached;  // The pages of which it holds something that has changed.
  };

  void find_holders(SessionId writer) {
    run_.warm_held(changed_);
    std::uint64_t by_any = 0;
    const std::uint64_t changed = changed_;
    for (Place place = 0; const std::uint64_t cached : run_.cached) {
      by_any |= cached;
      if ((cached & changed) != 0) {
        warm_one(run_.entries[place]);
        others_.push_back({place, cached & changed});
      }
      ++place;
    }
    run_.ever_cached = by_any;
    steps_taken += run_.entries.size() / entries_per_step;
    if (run_.narrow) spare_narrow_copies(writer);
    for (const Other& other : others_) holder_of(other).mailbox.warm();
    const auto own =
        std::ranges::find(others_, writer, [&](const Other& other) { return holder_of(other).id; });
    if (own != others_.end()) others_.erase(own);
    for (const Other& other : others_) holder_of(other).mailbox.warm_queue();
  }

  void spare_narrow_copies(SessionId writer) {
    for (const PageRedo& redo : redos_) {
      const std::uint64_t page = bit(redo.page);
      const HeldObjects::Places reached = run_.reached_by(redo);
      for (Other& other : others_) {
        if ((other.reached & run_.entries[other.place].narrow & page) == 0) continue;
        if (holder_of(other).id == writer) {
          teach(other.place, page);
        } else if (!std::ranges::binary_search(reached, other.place)) {
          probe<"narrow copy spared a notice">();
          other.reached &= ~page;
        }
      }
    }
    const auto spared = std::ranges::remove(others_, 0, &Other::reached);
    others_.erase(spared.begin(), spared.end());
  }

  // N18: these copies will take the commit's redo, or may.
  void teach(Place place, std::uint64_t pages) {
    const Entry& entry = run_.entries[place];
    for (pages &= entry.narrow; pages != 0; pages &= pages - 1) {
      const PageRedo& redo = *notices_[std::countr_zero(pages)].redo;
      ObjectSet objects = run_.held(redo.page).of(place);
      if (!redo.clears && objects.contains(redo.objects)) continue;
      objects.add(replaced_by(redo));
      // N19: another writer may have found that it need not call this copy back.
      const bool relied_on = (entry.retained & run_.contests.above_one() & bit(redo.page)) != 0;
      table_.hold(run_, place, redo.page, objects, /*may_widen=*/!relied_on);
    }
  }

  [[nodiscard]] Holder& holder_of(const Other& other) const {
    return *run_.entries[other.place].holder;
  }

  void count_holders() {
    for (const Other& other : others_) {
      for (std::uint64_t pages = other.reached; pages != 0; pages &= pages - 1) {
        ++notices_[std::countr_zero(pages)].holders;
      }
    }
  }

  CopyTable& table_;
  Run& run_;
  std::span<const PageRedo> redos_;
  std::uint64_t changed_ = 0;
  std::uint64_t named_ = 0;
  std::array<Mailbox::Notice, run_pages> notices_;  // By page.
  SmallVector<Other, 128> others_;
};

CopyTable::OutdatedPages CopyTable::publish(std::span<const PageRedo> redos, CommitNumber commit,
                                            SessionId writer, std::size_t& budget, Time now,
                                            Bytes last_part) {
  OutdatedPages outdated;
  for_each_run(redos, warm_first_entries, [&](RunIndex index, std::span<const PageRedo> some) {
    Shard& shard = shard_of(index);
    const Latched latched(shard.latch);
    Run& run = run_in(shard, index);
    if (some.front().writes_tree() && run.writer != writer) {
      run.churn.note_change(bit(some.front().page), now);
    }
    run.writer = writer;
    run.written = now;
    run.last_posted = commit;
    for (const PageRedo& redo : some) run.posted |= bit(redo.page);
    const auto may_be_cached = [&](const PageRedo& redo) {
      return (run.ever_cached & bit(redo.page)) != 0;
    };
    if (std::ranges::none_of(some, may_be_cached)) return;
    Publication publication(*this, run, some, writer);
    publication.spend(last_part, budget, outdated);
    publication.post(commit);
  });
  return outdated;
}

}  // namespace strake::coherence
