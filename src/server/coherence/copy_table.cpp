#include "coherence/copy_table.hpp"

#include <algorithm>

#include "base/check.hpp"
#include "base/probe.hpp"
#include "base/steps.hpp"

namespace strake::coherence {
namespace {

// Takes from the front of `items`, which is not empty, the stretch that has the same `key`.
template <class Item, class KeyOf>
std::span<const Item> take_stretch(std::span<const Item>& items, KeyOf key) {
  const auto first = items.begin();
  const auto end =
      std::ranges::find_if(items, [&](const Item& item) { return key(item) != key(*first); });
  items = {end, items.end()};
  return {first, end};
}

}  // namespace

CopyTable::Place CopyTable::Run::add(Holder& holder) {
  if (vacant.empty()) {
    entries.push_back({&holder});
    return static_cast<Place>(entries.size() - 1);
  }
  const Place place = vacant.back();
  vacant.pop_back();
  entries[place] = {&holder};
  return place;
}

CopyTable::Entry& CopyTable::Run::entry_of(const Holder& holder, Place& place) {
  if (place >= entries.size() || entries[place].holder != &holder) {
    place = std::ranges::find(entries, &holder, &Entry::holder) - entries.begin();
  }
  return entries.at(place);
}

void CopyTable::Run::remove(Place place) {
  entries[place] = {};
  vacant.push_back(place);
  if (2 * vacant.size() <= entries.size()) return;
  std::erase_if(entries, [](const Entry& entry) { return entry.holder == nullptr; });
  entries.shrink_to_fit();
  vacant = std::vector<Place>();
}

CopyTable::Run& CopyTable::run_in(Shard& shard, RunIndex index) {
  const auto [run, fresh] = shard.runs.try_emplace(index);
  if (fresh) ++runs_;
  return run->second;
}

void CopyTable::drop_if_unused(Shard& shard, RunIndex index, const Run& run) {
  if (!run.unused()) return;
  shard.runs.erase(index);
  --runs_;
}

void CopyTable::track(Holder& holder, std::span<const Wish> wishes, CommitNumber state, Time now) {
  const Latched latched(holder.latch_);
  if (holder.forgotten_ || holder.mailbox.is_behind()) return;
  for (const Wish& wish : wishes) warm_one(shard_of(run_of(wish.page)));
  const auto run = [](const Wish& wish) { return run_of(wish.page); };
  while (!wishes.empty()) track_in_run(holder, take_stretch(wishes, run), state, now);
}

void CopyTable::track_in_run(Holder& holder, std::span<const Wish> wishes, CommitNumber state,
                             Time now) {
  const RunIndex index = run_of(wishes.front().page);
  Shard& shard = shard_of(index);
  const Latched latched(shard.latch);
  Run& run = run_in(shard, index);
  Entry* entry = nullptr;
  for (const Wish& wish : wishes) {
    // N6: a later commit's notices may already have been posted.
    if (store_.head(wish.page) > state) continue;
    if (run.churn.is_busy(bit(wish.page), now) && run.entries.size() > crowd) continue;
    if (entry == nullptr) entry = entry_for(holder, index, run);
    if (entry == nullptr) break;
    entry->cached |= bit(wish.page);
    run.ever_cached |= bit(wish.page);
    if (may_retain(holder, run, wish, now)) {
      entry->retained |= bit(wish.page);
      run.ever_retained |= bit(wish.page);
    }
    const bool retained = (entry->retained & bit(wish.page)) != 0;
    *wish.standing = retained ? Standing::retained : Standing::unretained;
  }
  drop_if_unused(shard, index, run);
}

CopyTable::Entry* CopyTable::entry_for(Holder& holder, RunIndex index, Run& run) {
  if (Place* place = find_in(holder.runs_, index)) return &run.entry_of(holder, *place);
  // No session may take more than an eighth of the table, and the last quarter is for writers.
  const std::size_t room = capacity_ - (holder.role_ == Role::read_only ? capacity_ / 4 : 0);
  if (size_ + run_load * runs_ >= room || holder.runs_.size() > capacity_ / 8) {
    probe<"copy table full">();
    return nullptr;
  }
  ++size_;
  return &run.entries[holder.runs_[index] = run.add(holder)];
}

// Retaining saves the holder an exchange at each use, and costs the next writer a callback.
bool CopyTable::may_retain(const Holder& holder, const Run& run, const Wish& wish, Time now) const {
  if (wish.keep < protocol::Keep::retained_if_quiet) return false;
  if ((run.contested & bit(wish.page)) != 0) return false;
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
  for (const PageId page : pages) warm_one(shard_of(run_of(page)));
  while (!pages.empty()) {
    const auto some = take_stretch(pages, run_of);
    std::uint64_t bits = 0;
    for (const PageId page : some) bits |= bit(page);
    const auto run = holder.runs_.find(run_of(some.front()));
    if (run != holder.runs_.end() && remove(holder, run->first, run->second, bits)) {
      holder.runs_.erase(run);
    }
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
  Run& run = shard.runs.at(index);
  Entry& entry = run.entry_of(holder, place);
  entry.cached &= ~pages;
  entry.retained &= ~pages;
  if (entry.cached != 0) return false;
  run.remove(place);
  --size_;
  drop_if_unused(shard, index, run);
  return true;
}

CopyTable::Sessions CopyTable::contest(PageId page, SessionId writer) {
  Shard& shard = shard_of(run_of(page));
  const Latched latched(shard.latch);
  Run& run = run_in(shard, run_of(page));
  run.contested |= bit(page);
  Sessions demoted;
  if ((run.ever_retained & bit(page)) == 0) return demoted;
  run.ever_retained &= ~bit(page);
  for (Entry& entry : run.entries) {
    if ((entry.retained & bit(page)) == 0) continue;
    if (entry.holder->id == writer) {
      run.ever_retained |= bit(page);
    } else {
      entry.retained &= ~bit(page);
      demoted.push_back(entry.holder->id);
    }
  }
  return demoted;
}

void CopyTable::settle(PageId page) {
  Shard& shard = shard_of(run_of(page));
  const Latched latched(shard.latch);
  Run& run = shard.runs.at(run_of(page));
  run.contested &= ~bit(page);
  drop_if_unused(shard, run_of(page), run);
}

std::size_t CopyTable::publish(const PageRedo& redo, CommitNumber commit, SessionId writer,
                               Time now) {
  Shard& shard = shard_of(run_of(redo.page));
  const Latched latched(shard.latch);
  Run& run = shard.runs.at(run_of(redo.page));
  if (redo.writes_tree() && run.writer != writer) run.churn.note_change(bit(redo.page), now);
  run.writer = writer;
  run.written = now;
  if ((run.ever_cached & bit(redo.page)) == 0) return 0;
  SmallVector<Entry*, 128> others;
  for (Entry& entry : run.entries) {
    if ((entry.cached & bit(redo.page)) == 0) continue;
    warm(std::as_bytes(std::span(entry.holder, 1)), 128);
    others.push_back(&entry);
  }
  if (others.empty()) run.ever_cached &= ~bit(redo.page);
  steps_taken += others.size() + run.entries.size() / entries_per_step;
  const auto own =
      std::ranges::find(others, writer, [](Entry* entry) { return entry->holder->id; });
  if (own != others.end()) others.erase(own);
  for (Entry* entry : others) {
    check((entry->retained & bit(redo.page)) == 0, "N4: a page changes under no retained lock");
    if (!entry->holder->mailbox.post_change(redo, commit, others.size()))
      entry->cached &= ~bit(redo.page);
  }
  return others.size();
}

void CopyTable::publish_coarsely(std::span<const PageRedo> redos, CommitNumber commit,
                                 SessionId writer, Time now) {
  while (!redos.empty()) {
    const auto some = take_stretch(redos, [](const PageRedo& redo) { return run_of(redo.page); });
    std::uint64_t pages = 0;
    for (const PageRedo& redo : some) pages |= bit(redo.page);
    const RunIndex index = run_of(some.front().page);
    Shard& shard = shard_of(index);
    const Latched latched(shard.latch);
    Run& run = shard.runs.at(index);
    run.writer = writer;
    run.written = now;
    for (Entry& entry : run.entries) {
      if ((entry.cached & pages) == 0 || entry.holder->id == writer) continue;
      ++steps_taken;
      check((entry.retained & pages) == 0, "N4: a page changes under no retained lock");
      entry.holder->mailbox.post_changes(index * run_pages, entry.cached & pages, commit);
      entry.cached &= ~pages;
    }
  }
}

}  // namespace strake::coherence
