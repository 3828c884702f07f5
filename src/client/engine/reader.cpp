#include "engine/reader.hpp"

#include <algorithm>

#include <strake/errors.hpp>

#include "base/probe.hpp"
#include "model/limits.hpp"

namespace strake::client {
namespace {

// Little enough that each reply comes within the timeout, even if the link slows down.
constexpr std::size_t bytes_per_request = limits::reply_bytes / 2;
static_assert(bytes_per_request / limits::page <= limits::pages_per_fetch);
// The objects that one request names for one page. More are asked for in turn.
constexpr std::size_t most_ranges = 8192;
static_assert(bytes_per_request / limits::page * most_ranges * sizeof(ObjectSet::Range) <
              Session::large_request);

// More objects would push the first out of the processor's cache before they were read.
constexpr std::ptrdiff_t most_warmed = 1024;

// Calls `each(page, ids)` for every stretch of ids that share a page.
template <class Each>
void for_each_run(std::span<const ObjectId> ids, Each each) {
  for (auto run = ids.begin(); run != ids.end();) {
    const PageId page = page_of(*run);
    const auto end = std::find_if(run, ids.end(), [&](ObjectId id) { return page_of(id) != page; });
    each(page, std::span(run, end));
    run = end;
  }
}

bool is_whole(const Page* image) { return image != nullptr && image->whole(); }

}  // namespace

Reader::Reader(Client& client, Participant& participant, SerialOrders& orders)
    : client_(client),
      participant_(participant),
      orders_(orders),
      footprint_(participant.footprint()),
      is_view_(participant.is_view()) {}

std::optional<Object> Reader::find_slowly(ObjectId id, bool for_update) {
  const PageId page = page_of(id);
  if (const Page* seen = is_view_ ? image_of(page) : nullptr; is_whole(seen)) {
    viewed_id_ = page;
    viewed_ = seen;
    return find_in_page(*viewed_, serial_of(id));
  }
  // The error may have passed, so only the server says that an object is lost.
  bool fetched = false;
  const auto answers = [&](const Page& image) { return fetched || !image.is_lost(serial_of(id)); };
  for (Lock lock(client_.mutex_);; for_update = false) {
    participant_.raise_failure();
    if (!footprint_.locking) {
      if (const Page* image = view_page(page, serial_of(id)); image != nullptr && answers(*image))
        return find_in_page(*image, serial_of(id));
    } else if (!for_update) {
      Footprint::Hold& hold = footprint_.holds[page];
      if (hold.image && hold.locked.contains(serial_of(id)) && answers(*hold.image))
        return find_in_page(*hold.image, serial_of(id));
      if (retain(page, hold)) return read_retained(id, hold);
      // The file's lock covers the page that a scan is at.
      if (scanned_ && scanned_->first == page && answers(scanned_->second)) {
        replace_image(hold, scanned_->second);
        hold.locked = ObjectSet::all();
        continue;
      }
    }
    fetch_object(lock, id, for_update);
    fetched = true;
  }
}

void Reader::fetch_object(Lock& lock, ObjectId id, bool for_update) {
  SmallVector<Wanted, 1> wanted{{page_of(id), ObjectSet(serial_of(id))}};  // C8
  const PageRun ahead = read_ahead_.after(page_of(id));
  for (std::uint32_t i = 0; i < ahead.count; ++i) wanted.push_back({ahead.first + i});
  if (ahead.count == 0) add_neighbours(wanted);
  const std::size_t page_bytes =
      last_page_bytes_ > 2 * limits::page ? limits::stored_object : limits::page;
  try {
    fetch_and_keep(lock, {wanted.data(), wanted.size()},
                   {.page_bytes = page_bytes, .for_update = for_update});
  } catch (const Corrupt&) {
    if (wanted.size() == 1) throw;
    // The damage may be a neighbour's.
    fetch_and_keep(lock, {wanted.data(), 1}, {.for_update = for_update});
  }
}

// They are a guess, so they take only room that the cache has to spare.
void Reader::add_neighbours(SmallVector<Wanted, 1>& wanted) {
  PageCache& cache = client_.cache_;
  const PageId missed = wanted.front().page;
  if (cache.bytes() > cache.capacity() / 4 * 3 || cache.find(missed) != nullptr) return;
  const PageRun around = read_ahead_.around(missed);
  for (PageId page = around.first; page - around.first < around.count; ++page) {
    if (page != missed && cache.find(page) == nullptr) wanted.push_back({page});
  }
}

const Page* Reader::view_page(PageId page, Serial wanted) {
  if (const Page* seen = image_of(page)) return seen;
  const Page* image = client_.current_->session.for_view(footprint_, page, client_.now());
  if (image == nullptr) return nullptr;
  ++client_.counters_.page_hits;
  image->warm_for(wanted);
  viewed_ = nullptr;
  return &footprint_.seen[page].emplace(*image);
}

bool Reader::retain(PageId page, Footprint::Hold& hold) {
  Session& session = client_.current_->session;
  if (hold.retained_in == client_.cache_.generation()) return session.use_lease(client_.now());
  const Page* image = session.retained(page, client_.now());
  if (image == nullptr) return false;
  if (!hold.image) ++client_.counters_.page_hits;
  replace_image(hold, *image);
  hold.retained_in = client_.cache_.generation();
  return true;
}

std::optional<Object> Reader::read_retained(ObjectId id, Footprint::Hold& hold) {
  const Serial serial = serial_of(id);
  note_read(page_of(id), hold, {serial, serial});
  return find_in_page(*hold.image, serial);
}

void Reader::note_read(PageId page, Footprint::Hold& hold, ObjectSet::Range range) {
  if (hold.covered) {
    hold.locked = ObjectSet::all();
    return;
  }
  if (hold.undisclosed.empty()) footprint_.undisclosed_pages.push_back(page);
  hold.undisclosed.add(range);
  hold.locked.add(range);
  participant_.note_news();
}

void Reader::replace_image(Footprint::Hold& hold, const Page& image) {
  if (hold.image && hold.image->same_as(image)) return;
  if (hold.image) retired_.push_back(std::move(*hold.image));
  hold.image = image;
  hold.retained_in = 0;
}

std::optional<Object> Reader::peek(ObjectId id) {
  const PageId page = page_of(id);
  if (is_view_) return find(id);
  Lock lock(client_.mutex_);
  participant_.raise_failure();
  if (footprint_.locking) {
    Footprint::Hold& hold = footprint_.holds[page];
    if (hold.image ? hold.image->is_lost(serial_of(id)) : !retain(page, hold)) {
      const Wanted wanted{page};
      fetch_and_keep(lock, {&wanted, 1}, {});
    }
    if (footprint_.locking) return footprint_.holds.at(page).image->find(serial_of(id));
  }
  lock.unlock();
  return find(id);
}

bool Reader::prefetch(std::span<const ObjectId> ids, std::size_t page_bytes) {
  Lock lock(client_.mutex_);
  participant_.raise_failure();
  // Memory is a round trip too. Asking for it early lets the misses overlap.
  for_each_run(ids, [&](PageId page, auto /*run*/) {
    if (const PageCache::Copy* copy = client_.cache_.find(page)) copy->image.warm_slots();
  });
  std::vector<ObjectId> missing;
  for_each_run(ids, [&](PageId page, auto run) {
    const bool has =
        footprint_.locking ? retain(page, footprint_.holds[page]) : is_whole(view_page(page));
    if (!has) missing.insert(missing.end(), run.begin(), run.end());
  });
  std::vector<Wanted> wanted;
  for (auto& [page, objects] : by_page(std::move(missing))) {
    const Footprint::Hold* hold = footprint_.locking ? &footprint_.holds.at(page) : nullptr;
    if (hold != nullptr && is_whole(image_of(page)) && hold->locked.contains(objects)) continue;
    if (hold == nullptr) objects = {};  // A view locks nothing.
    add_wanted(wanted, page, objects);
  }
  if (!wanted.empty()) fetch_and_keep(lock, wanted, {.page_bytes = page_bytes, .prefetch = true});
  return warm_objects(ids);
}

bool Reader::warm_objects(std::span<const ObjectId> ids) {
  bool stubs = false;
  for_each_run(ids, [&](PageId page, auto run) {
    const Page* image = image_of(page);
    if (image == nullptr) return;
    stubs |= image->has_stubs();
    if (run.data() - ids.data() >= most_warmed) return;
    for (const ObjectId id : run) {
      if (const auto object = find_in_page(*image, serial_of(id))) warm(object->bytes);
    }
  });
  return stubs;
}

void Reader::add_wanted(std::vector<Wanted>& wanted, PageId page, const ObjectSet& objects) {
  wanted.push_back({page});
  for (const ObjectSet::Range range : objects.ranges()) {
    if (wanted.back().objects.ranges().size() == most_ranges) wanted.push_back({page});
    wanted.back().objects.add(range);
  }
}

const Page* Reader::image_of(PageId page) const {
  if (footprint_.locking) {
    const Footprint::Hold* hold = find_in(footprint_.holds, page);
    return hold != nullptr && hold->image ? &*hold->image : nullptr;
  }
  const auto* seen = find_in(footprint_.seen, page);
  return seen != nullptr && *seen ? &**seen : nullptr;
}

std::vector<Page> Reader::read_pages(std::span<const PageId> pages, bool bulk,
                                     std::size_t page_bytes) {
  for (Lock lock(client_.mutex_);;) {
    participant_.raise_failure();
    std::vector<Page> images(pages.size());
    std::vector<Wanted> wanted;
    std::vector<Page*> gaps;
    for (std::size_t i = 0; i < pages.size(); ++i) {
      if (auto image = whole_page(pages[i])) {
        images[i] = std::move(*image);
      } else {
        wanted.push_back({pages[i], ObjectSet::all()});
        gaps.push_back(&images[i]);
      }
    }
    auto fetched = fetch(lock, wanted, {.page_bytes = page_bytes, .bulk = bulk});
    if (!fetched) continue;
    for (std::size_t i = 0; i < gaps.size(); ++i) *gaps[i] = std::move((*fetched)[i]);
    return images;
  }
}

std::optional<Page> Reader::whole_page(PageId page) {
  Session& session = client_.current_->session;
  if (!footprint_.locking) {
    if (const Page* seen = image_of(page); is_whole(seen)) return *seen;
    const Page* image = session.for_view(footprint_, page, client_.now());
    if (image == nullptr) return std::nullopt;
    viewed_ = nullptr;
    if (!footprint_.snapshot) footprint_.seen.try_emplace(page);
    return *image;
  }
  Footprint::Hold& hold = footprint_.holds[page];
  if (is_whole(image_of(page)) && hold.locked.is_all()) return hold.image;
  const Page* image = session.retained(page, client_.now());
  if (image == nullptr) return std::nullopt;
  if (hold.image) replace_image(hold, *image);
  if (!hold.locked.is_all()) note_read(page, hold, ObjectSet::all().ranges().front());
  return *image;
}

std::size_t Reader::fetch_round(Lock& lock, std::span<const Wanted> wanted,
                                const FetchOptions& options, bool locking,
                                std::vector<std::shared_ptr<Call>>& calls) {
  const std::size_t earlier = calls.size();
  const std::uint64_t received = client_.counters_.bytes_received;
  const std::size_t pages_per_request = bytes_per_request / options.page_bytes;
  for (std::size_t first = 0; first < wanted.size(); first += pages_per_request) {
    if (first > 0 && !participant_.may_ask_ahead()) {
      wanted = wanted.first(first);
      break;
    }
    protocol::Fetch request{
        .key = footprint_.key, .bulk = options.bulk, .for_update = options.for_update};
    for (const auto& [page, objects] :
         wanted.subspan(first, std::min(pages_per_request, wanted.size() - first))) {
      request.pages.push_back({page});
      if (!locking || footprint_.holds[page].covered) continue;
      request.pages.back().objects = objects;
      request.pages.back().again = !footprint_.holds[page].locked.empty();
    }
    calls.push_back(participant_.ask(std::move(request)));
  }
  if (locking && options.prefetch) {
    for (const Wanted& page : wanted) orders_.note_fetch(page.page);
  }
  for (const auto& call : std::span(calls).subspan(earlier)) participant_.await(lock, *call);
  client_.pace_.note(wanted.size() * options.page_bytes,
                     client_.counters_.bytes_received - received,
                     calls.back()->answered - calls[earlier]->sent);
  return wanted.size();
}

std::optional<std::vector<Page>> Reader::fetch(Lock& lock, std::span<const Wanted> wanted,
                                               const FetchOptions& options) {
  const bool locking = footprint_.locking;
  std::vector<std::shared_ptr<Call>> calls;
  for (auto rest = wanted; !rest.empty();) {
    const Pace& pace = client_.pace_;
    const std::size_t bytes = options.prefetch ? pace.prefetch_bytes() : pace.bytes();
    const std::size_t count = std::min(rest.size(), bytes / options.page_bytes);
    rest = rest.subspan(fetch_round(lock, rest.first(count), options, locking, calls));
  }
  if (footprint_.locking != locking) {
    probe<"read on after being overruled">();
    return std::nullopt;
  }
  std::vector<Page> images;
  images.reserve(wanted.size());
  for (const auto& call : calls) {
    for (protocol::PageReply& page : expect<protocol::Pages>(*call->reply).pages) {
      last_page_bytes_ = page.content.size();
      fetched_bytes_ += last_page_bytes_;
      if (locking) {
        Footprint::Hold& hold = footprint_.holds.at(page.page);
        hold.locked.add(hold.covered ? ObjectSet::all() : wanted[images.size()].objects);
        if (hold.image) replace_image(hold, page.content);
      }
      images.push_back(std::move(page.content));
    }
  }
  return images;
}

void Reader::fetch_and_keep(Lock& lock, std::span<const Wanted> wanted, FetchOptions options) {
  options.bulk = would_flush_cache();
  auto images = fetch(lock, wanted, options);
  viewed_ = nullptr;
  for (std::size_t i = 0; images && i < wanted.size(); ++i) {
    if (footprint_.locking) {
      replace_image(footprint_.holds.at(wanted[i].page), (*images)[i]);
    } else if (auto& seen = footprint_.seen[wanted[i].page]; !seen || !seen->whole()) {
      if (seen) retired_.push_back(std::move(*seen));
      seen = std::move((*images)[i]);  // Reading ahead may bring a page whose bytes are in use.
    }
  }
}

// A long view may fill the cache, but not empty it.
bool Reader::would_flush_cache() const {
  const PageCache& cache = client_.cache_;
  return !footprint_.locking && fetched_bytes_ > cache.capacity() / 4 &&
         cache.bytes() > cache.capacity() / 8 * 7;
}

void Reader::cover(std::span<const PageId> pages) {
  if (is_view_) return;
  const Lock lock(client_.mutex_);
  if (!footprint_.locking) return;
  for (const PageId page : pages) footprint_.holds[page].covered = true;
}

void Reader::release() {
  const Lock lock(client_.mutex_);
  viewed_ = nullptr;
  retired_.clear();
  // Until a view knows its snapshot, it must remember which pages it has read.
  if (footprint_.snapshot) footprint_.seen.clear();
  for (auto& [page, image] : footprint_.seen) image.reset();
  for (auto& [page, hold] : footprint_.holds) {
    hold.image.reset();
    hold.retained_in = 0;
  }
}

std::optional<Object> Reader::locked(ObjectId id) const {
  const Footprint::Hold* hold = find_in(footprint_.holds, page_of(id));
  if (hold == nullptr || !hold->image || !hold->locked.contains(serial_of(id))) return std::nullopt;
  return hold->image->is_lost(serial_of(id)) ? std::nullopt : hold->image->find(serial_of(id));
}

bool Reader::has_locked(ObjectId id) {
  const Lock lock(client_.mutex_);
  const Footprint::Hold* hold = find_in(footprint_.holds, page_of(id));
  return hold != nullptr && hold->locked.contains(serial_of(id));
}

std::size_t Reader::known_size(PageId page) {
  const Footprint::Hold* hold = find_in(footprint_.holds, page);
  if (hold != nullptr && hold->image) return hold->image->size();
  const PageCache::Copy* copy = client_.cache_.find(page);
  return copy != nullptr ? copy->image.size() : 0;
}

}  // namespace strake::client
