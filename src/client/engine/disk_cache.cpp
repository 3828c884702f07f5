#include "engine/disk_cache.hpp"

#include <algorithm>

#include "base/check.hpp"
#include "base/probe.hpp"

namespace strake::client {
namespace {

// The server spends as much on these as on a full PageCache of the default size.
constexpr std::size_t most_tracked_entries = 32 * 1024;
// About 20 MB. One that is forgotten is listed and confirmed again when it is next needed.
constexpr std::size_t most_entries = 128 * 1024;

}  // namespace

// A server admits a client only if it has had all that the client has seen of that history, so
// the entries of earlier sessions still hold.
void DiskCache::begin_session(Scope scope, const protocol::Welcome& welcome) {
  if (std::exchange(scope_, scope) != scope) entries_.clear();
  epochs_ = welcome.epochs;
  horizon_ = welcome.state.commit;
}

void DiskCache::untrack_all() {
  for (auto& [page, entry] : entries_) {
    untrack(entry);
    entry.surveyed = entry.asked_to_retain = entry.changed = false;
  }
  tracked_.clear();
  changed_.clear();
  committed_.clear();
  unwanted_.clear();
}

void DiskCache::on_own_commit(PageId page) {
  if (Entry* entry = find_in(entries_, page)) give_up(page, *entry);
  committed_.push_back(page);
}

void DiskCache::on_notices(const protocol::Notices& notices) {
  for (const PageId page : notices.recalled) {
    Entry* entry = find_in(entries_, page);
    if (entry != nullptr && entry->tracked()) entry->standing = Standing::unretained;
  }
  for (const protocol::Change& change : notices.changes) {
    Entry* entry = find_in(entries_, change.page);
    if (entry == nullptr) continue;
    give_up(change.page, *entry);
    entry->surveyed = true;
  }
}

void DiskCache::on_pages(const protocol::Pages& reply, std::optional<CommitNumber> snapshot) {
  // A guess at what was on disk has saved no round trip, and must not earn more guesses.
  for (const protocol::PageReply& page : reply.followed) {
    const Entry* entry = find_in(entries_, page.page);
    PageCache::Copy* copy = memory_.find(page.page);
    if (entry != nullptr && copy != nullptr && entry->version == page.version &&
        (entry->known.empty() || entry->known.contains(page.covers))) {
      copy->usage.guessed.reset();
    }
  }
  for (const auto* some : {&reply.pages, &reply.upkeep, &reply.reached, &reply.followed}) {
    for (const protocol::PageReply& page : *some) take_page(page, snapshot);
  }
}

void DiskCache::take_page(const protocol::PageReply& reply, std::optional<CommitNumber> snapshot) {
  const PageId page = reply.page;
  const bool tracked = reply.standing != Standing::untracked && memory_.may_cache(page);
  const PageCache::Copy* copy = memory_.find(page);
  Entry* entry = find_in(entries_, page);
  if (entry != nullptr && entry->version > reply.version) {  // It is for an old snapshot.
    if (tracked) unwanted_.push_back(page);
    return;
  }
  if (tracked && copy != nullptr && copy->tracked() && !copy->known.empty()) {
    entry = &save(page, reply.version, *copy);
  } else if (!reply.covers.empty() && reply.content.whole()) {
    entry = &save(page, reply.version, {reply.content, reply.covers, reply.size});
  }
  if (entry == nullptr || entry->version != reply.version) {
    if (tracked) unwanted_.push_back(page);
    if (entry != nullptr && entry->changed) changed_.push_back(page);
    return;
  }
  entry->changed = false;
  entry->current_through = std::max(entry->current_through, snapshot.value_or(0));
  if (!tracked) return;
  if (!entry->tracked()) tracked_.push_back(page);
  entry->standing = reply.standing;
}

void DiskCache::on_horizon(CommitNumber horizon) {
  horizon_ = horizon;
  // Only now do these copies lack what others wrote before the commit. Others may have written
  // after it too, so their entries are not tracked.
  for (const PageId page : committed_) {
    const PageCache::Copy* copy = memory_.find(page);
    if (copy != nullptr && copy->tracked() && !copy->known.empty()) {
      save(page, copy->version, *copy);
    }
  }
  committed_.clear();
  keep_within_limits();
  // N8: not sooner, or a later part of the same message could be tracked past its eviction.
  for (const PageId page : unwanted_) {
    if (!tracks(page)) memory_.disclaim(page);
  }
  unwanted_.clear();
}

DiskCache::Entry& DiskCache::save(PageId page, CommitNumber version, const Part& part) {
  Entry& entry = entry_at(page, version);
  if (!entry.known.contains(part.known)) {
    entry.known.add(part.known);
    store_->save(scope_, {stamp(page, version), part});
  }
  return entry;
}

DiskCache::Entry& DiskCache::entry_at(PageId page, CommitNumber version) {
  const Entry fresh{.version = version, .current_through = version};
  Entry& entry = entries_.try_emplace(page, fresh).first->second;
  if (entry.version != version) {
    give_up(page, entry);
    entry = fresh;
  }
  return entry;
}

void DiskCache::keep_within_limits() {
  for (; tracked_.size() > most_tracked_entries; tracked_.pop_front()) {
    Entry* entry = find_in(entries_, tracked_.front());
    if (entry == nullptr || !entry->tracked()) continue;
    give_up(tracked_.front(), *entry);
    entry->surveyed = entry->asked_to_retain = false;
  }
  if (entries_.size() <= most_entries) return;
  std::erase_if(entries_, [](const auto& entry) { return !entry.second.tracked(); });
  changed_.clear();
}

bool DiskCache::tracks(PageId page) const {
  const Entry* entry = find_in(entries_, page);
  return entry != nullptr && entry->tracked();
}

void DiskCache::untrack(PageId page) {
  if (Entry* entry = find_in(entries_, page)) untrack(*entry);
}

// While a message takes effect, the horizon is still the last one's.
void DiskCache::untrack(Entry& entry) const {
  if (entry.tracked()) entry.current_through = std::max(entry.current_through, horizon_);
  entry.standing = Standing::untracked;
}

void DiskCache::give_up(PageId page, Entry& entry) {
  if (entry.tracked()) unwanted_.push_back(page);
  untrack(entry);
}

PageStamp DiskCache::stamp(PageId page, CommitNumber version) const {
  const auto later = std::ranges::lower_bound(epochs_, version, {}, &protocol::EpochStart::after);
  return {page, version, later == epochs_.begin() ? 0 : std::prev(later)->id};
}

bool DiskCache::is_servers(const PageStamp& stamp) const {
  return stamp.version <= horizon_ && stamp == this->stamp(stamp.page, stamp.version);
}

bool DiskCache::may_improve(PageId page, std::optional<CommitNumber> snapshot) const {
  const PageCache::Copy* copy = memory_.find(page);
  const Entry* entry = find_in(entries_, page);
  if (entry == nullptr) return copy == nullptr;  // Any process may have stored it.
  if (snapshot && entry->version > *snapshot) return false;
  if (copy == nullptr) return true;
  const bool knows_more = entry->known.empty() || !copy->known.contains(entry->known);
  if (copy->tracked()) return entry->tracked() && (knows_more || entry->standing > copy->standing);
  return entry->version >= copy->version &&
         (knows_more || entry->tracked() || entry->current_through > copy->current_through);
}

std::optional<StoredPage> DiskCache::in_memory(PageId page) const {
  const PageCache::Copy* copy = memory_.find(page);
  const Entry* entry = find_in(entries_, page);
  if (copy == nullptr || entry == nullptr || copy->version != entry->version ||
      entry->known.empty() || !copy->known.contains(entry->known)) {
    return std::nullopt;
  }
  return StoredPage{stamp(page, copy->version), static_cast<const Part&>(*copy)};
}

bool DiskCache::is_listed(const PageStamp& stamp) const {
  return has(stamp.page) || !is_servers(stamp);
}

void DiskCache::take_list(std::span<const PageStamp> stamps) {
  keep_within_limits();
  for (const PageStamp& stamp : stamps) {
    if (!is_listed(stamp)) entry_at(stamp.page, stamp.version);
  }
}

bool DiskCache::restore(const StoredPage& stored, std::optional<CommitNumber> snapshot, bool bulk) {
  const PageId page = stored.stamp.page;
  if (!is_servers(stored.stamp)) {
    probe<"stored page is not of the server's past">();
    note_missing(page);
    return false;
  }
  Entry& entry = entry_at(page, stored.stamp.version);
  entry.known = stored.part.known;
  if (entry.known.empty() || !may_improve(page, snapshot)) return false;
  entry.tracked() ? probe<"stored page restored as current">()
                  : probe<"stored page restored to be confirmed">();
  check(entry.version <= horizon_, "no copy is newer than the horizon");
  memory_.restore(page, {stored.part, entry.standing, false, entry.version, entry.current_through},
                  bulk);
  ++pages_restored_;
  return true;
}

void DiskCache::note_missing(PageId page) {
  if (Entry* entry = find_in(entries_, page)) give_up(page, *entry);
  entries_.erase(page);
}

bool DiskCache::is_unconfirmed(PageId page) const {
  const Entry* entry = find_in(entries_, page);
  return entry != nullptr && !entry->tracked() && !entry->surveyed;
}

std::vector<PageId> DiskCache::take_survey(PageId around, bool to_retain) {
  const std::size_t most = foresight_.take_survey_size();
  std::vector<PageId> pages;
  const auto consider = [&](PageId page, Entry& entry) {
    const bool unconfirmed = !entry.tracked() && !std::exchange(entry.surveyed, true);
    const bool retainable = to_retain && (unconfirmed || entry.standing == Standing::unretained) &&
                            !std::exchange(entry.asked_to_retain, true);
    if (!unconfirmed && !retainable) return;
    entry.changed = unconfirmed;  // Unless the reply says otherwise.
    pages.push_back(page);
  };
  auto above = entries_.lower_bound(around);
  auto below = std::make_reverse_iterator(above);
  for (std::size_t step = 0; step < most_tracked_entries && pages.size() < most; ++step) {
    const bool up = above != entries_.end();
    const bool down = below != entries_.rend();
    if (!up && !down) break;
    auto& [page, entry] =
        up && (!down || above->first - around <= around - below->first) ? *above++ : *below++;
    consider(page, entry);
  }
  std::ranges::sort(pages);  // The server tracks neighbours together.
  return pages;
}

std::vector<PageId> DiskCache::take_changed(std::span<const PageId> fetched) {
  forgo_refresh(fetched);
  std::vector<PageId> pages;
  const std::size_t most = changed_.empty() ? 0 : foresight_.take_refresh_size();
  for (; !changed_.empty() && pages.size() < most; changed_.pop_front()) {
    Entry* entry = find_in(entries_, changed_.front());
    if (entry != nullptr && std::exchange(entry->changed, false)) pages.push_back(changed_.front());
  }
  return pages;
}

void DiskCache::put_back_changed(PageId page) {
  Entry* entry = find_in(entries_, page);
  if (entry == nullptr) return;
  entry->changed = true;
  changed_.push_back(page);
}

void DiskCache::forgo_refresh(std::span<const PageId> pages) {
  for (const PageId page : pages) {
    if (Entry* entry = find_in(entries_, page)) entry->changed = false;
  }
}

void DiskCache::note_fetch(std::span<const PageId> pages) {
  for (const PageId page : pages) {
    if (Entry* entry = find_in(entries_, page)) entry->surveyed = true;
  }
}

}  // namespace strake::client
