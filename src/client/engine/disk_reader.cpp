#include "engine/disk_reader.hpp"

#include "base/probe.hpp"

namespace strake::client {
namespace {

// A larger request would give way to the fetch that it is meant to precede.
constexpr std::size_t pages_per_refresh = 32;
// Each walks the hint's objects again. What lies deeper on disk is left until it is read.
constexpr unsigned most_levels_restored = 8;
constexpr std::size_t most_absent = 16 * 1024;

template <class Items, class PageOf>
std::vector<PageId> pages_of(const Items& items, PageOf page_of_item) {
  std::vector<PageId> pages;
  for (const auto& item : items) {
    const PageId page = std::invoke(page_of_item, item);
    if (pages.empty() || pages.back() != page) pages.push_back(page);
  }
  std::ranges::sort(pages);
  pages.erase(std::ranges::unique(pages).begin(), pages.end());
  return pages;
}

}  // namespace

bool DiskReader::restore(Lock& lock, std::span<const ObjectId> objects) {
  return restore(lock, pages_of(objects, page_of), false);
}

bool DiskReader::restore(Lock& lock, std::span<const PageId> pages, bool bulk) {
  bool gained = await_refreshes(lock, pages);
  // Those that are in memory are held too, or they could be evicted while the rest are loaded.
  std::vector<StoredPage> stored;
  std::vector<PageId> wanted;
  for (const PageId page : pages) {
    if (auto held = disk_.in_memory(page)) {
      stored.push_back(std::move(*held));
    } else if (disk_.may_improve(page, footprint_.snapshot) &&
               (disk_.has(page) || !absent_.contains(page))) {
      wanted.push_back(page);
    }
  }
  if (!wanted.empty()) {
    std::ranges::move(load(lock, wanted), std::back_inserter(stored));
    memory_.trim();
  }
  for (const StoredPage& page : stored) gained |= disk_.restore(page, footprint_.snapshot, bulk);
  return gained;
}

bool DiskReader::await_refreshes(Lock& lock, std::span<const PageId> pages) {
  bool waited = false;
  for (const PageId page : refreshing_.empty() ? std::span<const PageId>() : pages) {
    const auto* const found = find_in(refreshing_, page);
    if (found == nullptr || (*found)->done()) continue;
    participant_.await(lock, **found);
    waited = true;
  }
  erase_if(refreshing_, [](const auto& entry) { return entry.second->done(); });
  return waited;
}

std::vector<StoredPage> DiskReader::load(Lock& lock, std::span<const PageId> pages) {
  const auto unlocked = [&, scope = disk_.scope()](auto ask_store) {
    lock.unlock();
    auto answer = ask_store(disk_.store(), scope);
    lock.lock();
    participant_.raise_failure();  // So the session, and with it the scope, is the same.
    return answer;
  };
  auto loaded = unlocked([&](CacheStore& store, Scope scope) { return store.load(scope, pages); });
  const auto unlisted = std::ranges::find_if(
      loaded, [&](const StoredPage& page) { return !disk_.is_listed(page.stamp); });
  if (unlisted != loaded.end()) {
    const PageId around = unlisted->stamp.page;
    disk_.take_list(
        unlocked([&](CacheStore& store, Scope scope) { return store.list(scope, around); }));
  }
  if (absent_.size() > most_absent) absent_.clear();
  auto next = loaded.begin();
  for (const PageId page : pages) {
    if (next != loaded.end() && next->stamp.page == page) {
      ++next;
    } else {
      disk_.note_missing(page);
      absent_.insert(page);
    }
  }
  return loaded;
}

bool DiskReader::prepare(Lock& lock, std::span<const protocol::PageRequest> requests) {
  ask_ahead(lock, requests, false);
  return std::ranges::any_of(requests, [&](const protocol::PageRequest& request) {
    const PageCache::Copy* copy = memory_.find(request.page);
    return copy != nullptr && copy->usage.credit == 0 && disk_.has(request.page) &&
           !request.objects.empty() && copy->known.contains(request.objects);
  });
}

void DiskReader::trim_fetch(protocol::Fetch& fetch) const {
  fetch.follow_bytes = 0;
  fetch.siblings.clear();
  fetch.seeks.clear();
  fetch.chunks = false;
  for (protocol::PageRequest& request : fetch.pages) {
    const PageCache::Copy* copy = memory_.find(request.page);
    if (copy == nullptr || !request.part || !disk_.has(request.page)) continue;
    // If the page has changed, one round trip brings all that was stored of it.
    request.part = !copy->was_whole();
    if (request.part && !footprint_.locking) request.objects.add(copy->known);
  }
}

void DiskReader::ask_ahead(Lock& lock, std::span<const protocol::PageRequest> requests, bool bulk) {
  const std::vector<PageId> pages = pages_of(requests, &protocol::PageRequest::page);
  if (footprint_.of_revision) return void(restore(lock, pages, bulk));
  const std::vector<PageId> changed = disk_.take_changed(pages);
  std::vector<PageId> all = pages;
  all.insert(all.end(), changed.begin(), changed.end());
  restore(lock, all, bulk);

  const auto unconfirmed =
      std::ranges::find_if(pages, [&](PageId page) { return disk_.is_unconfirmed(page); });
  const bool to_retain = !footprint_.locking && !footprint_.known && disk_.has(pages.front()) &&
                         disk_.foresight().note_anchoring(footprint_.began, pace_.round_trip());
  // Where pages have changed, the next survey's refreshes are best under way a round trip sooner.
  const bool surveys = unconfirmed != pages.end() || to_retain || !changed.empty();
  // A fetch has its own pages tracked, and a stream's does not.
  if (!bulk) disk_.note_fetch(pages);
  if (surveys) survey(unconfirmed != pages.end() ? *unconfirmed : pages.front(), to_retain);
  if (bulk) disk_.forgo_refresh(pages);
  refresh(changed);
}

void DiskReader::survey(PageId around, bool to_retain) {
  protocol::Fetch fetch{.key = footprint_.key, .bulk = true};
  const auto keep = to_retain ? protocol::Keep::retained_if_quiet : protocol::Keep::tracked;
  for (const PageId page : disk_.take_survey(around, to_retain)) {
    fetch.upkeep.push_back({page, {}, true, keep});
  }
  if (fetch.upkeep.empty()) return;
  probe<"stored pages surveyed">();
  std::ignore = participant_.ask(std::move(fetch));
}

void DiskReader::refresh(std::span<const PageId> pages) {
  std::vector<protocol::PageRequest> requests;
  for (std::size_t bytes = 0; const PageId page : pages) {
    const PageCache::Copy* copy = memory_.find(page);
    if (copy == nullptr || copy->tracked()) continue;
    bytes += copy->image.size();
    if (bytes > pace_.bytes()) {
      disk_.put_back_changed(page);
    } else if (copy->was_whole() || footprint_.locking) {  // An update would lock what it named.
      requests.push_back({page});
    } else {
      requests.push_back({page, copy->known, true});
    }
  }
  for (std::span rest = requests; !rest.empty();) {
    probe<"stored pages refreshed">();
    const auto some = rest.first(std::min(rest.size(), pages_per_refresh));
    const auto call = participant_.ask(
        protocol::Fetch{.key = footprint_.key, .pages = {some.begin(), some.end()}});
    for (const protocol::PageRequest& request : some) refreshing_[request.page] = call;
    rest = rest.subspan(some.size());
  }
}

std::vector<std::optional<protocol::PageReply>> DiskReader::take_whole(
    Lock& lock, std::vector<protocol::PageRequest>& requests) {
  restore(lock, pages_of(requests, &protocol::PageRequest::page), true);
  std::vector<std::optional<protocol::PageReply>> pages;
  std::vector<protocol::PageRequest> rest;
  for (protocol::PageRequest& request : requests) {
    const PageCache::Copy* copy = memory_.find(request.page);
    // The reply that granted an update's lock brought the notices of all earlier commits.
    const bool current =
        copy != nullptr && (footprint_.snapshot ? copy->valid_at(*footprint_.snapshot)
                                                : footprint_.locking && copy->tracked());
    if (current && copy->known.is_all()) {
      pages.emplace_back(protocol::PageReply{
          .page = request.page, .version = copy->version, .content = copy->image});
    } else {
      pages.emplace_back();
      rest.push_back(std::move(request));
    }
  }
  requests = std::move(rest);
  if (!requests.empty()) ask_ahead(lock, requests, true);
  return pages;
}

Frontier DiskReader::frontier(Lock& lock, std::span<const ObjectId> ids, std::uint32_t depth,
                              std::size_t bytes, PageId page_limit) {
  const auto page_of_lead = [](const protocol::Lead& lead) { return page_of(lead.id); };
  for (unsigned level = 0;; ++level) {
    Frontier frontier = find_frontier({footprint_, memory_}, ids, depth, bytes, page_limit);
    if (level == most_levels_restored) {
      std::erase_if(frontier.leads, [&](auto& lead) { return disk_.has(page_of_lead(lead)); });
      return frontier;
    }
    if (!restore(lock, pages_of(frontier.leads, page_of_lead), false)) return frontier;
  }
}

}  // namespace strake::client
