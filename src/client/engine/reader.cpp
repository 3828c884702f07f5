#include "engine/reader.hpp"

#include <algorithm>
#include <bit>

#include <strake/errors.hpp>

#include "base/probe.hpp"
#include "model/limits.hpp"
#include "model/stub.hpp"

namespace strake::client {
namespace {

// Little enough that each reply comes within the timeout, even if the link slows down. A part
// counts as half of its page.
constexpr std::size_t bytes_per_request = limits::reply_bytes / 2;
constexpr std::size_t most_pages_per_request = 2 * bytes_per_request / limits::page;
static_assert(most_pages_per_request <= limits::pages_per_fetch);
// The objects that one request names for one page. More are asked for in turn.
constexpr std::size_t most_ranges = 4096;
static_assert(most_pages_per_request * most_ranges * sizeof(ObjectSet::Range) <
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

// Adds the page as often as it takes for each entry to fit in a request.
void add_in_pieces(std::vector<protocol::PageRequest>& wanted, protocol::PageRequest request) {
  if (request.objects.ranges().size() <= most_ranges) return wanted.push_back(std::move(request));
  const ObjectSet objects = std::exchange(request.objects, {});
  wanted.push_back(request);
  for (const ObjectSet::Range range : objects.ranges()) {
    if (wanted.back().objects.ranges().size() == most_ranges) wanted.push_back(request);
    wanted.back().objects.add(range);
  }
}

// An update that keeps coming back to lock single keys had better read them from the cache. The
// server may refuse to track the leaf, so it asks again only when their number has doubled.
bool is_time_for_whole_leaf(const Footprint::Hold& hold) {
  const std::size_t locks = hold.locked.ranges().size();
  return locks >= 2 && std::has_single_bit(locks);
}

// Whether the cache has, in some state, a large object that the request names.
bool has_chunks_for(PageCache& cache, const protocol::PageRequest& request) {
  const PageCache::Copy* copy = cache.find(request.page);
  if (copy == nullptr || !copy->image.has_stubs()) return false;
  bool found = false;
  copy->image.for_each_in(request.objects, [&](const Object& object) {
    const auto stub = Stub::direct(object);
    found |= stub && !stub->pages.empty() && cache.find(stub->pages.front()) != nullptr;
  });
  return found;
}

}  // namespace

Reader::Reader(Client& client, Participant& participant, SerialOrders& orders)
    : client_(client),
      participant_(participant),
      orders_(orders),
      footprint_(participant.footprint()),
      is_view_(participant.is_view()),
      plan_(client.cache_, footprint_) {}

std::optional<Object> Reader::find_slowly(ObjectId id, bool for_update) {
  const Part* seen = is_view_ ? part_of(page_of(id)) : nullptr;
  if (seen == nullptr || !seen->has(serial_of(id)) || !seen->image.whole()) {
    return find_with_mutex(id, for_update);
  }
  viewed_id_ = page_of(id);
  viewed_ = seen;
  seen->lent = true;
  seen->used.add(serial_of(id));
  return find_in_page(seen->image, serial_of(id));
}

std::optional<Object> Reader::find_with_mutex(ObjectId id, bool for_update) {
  const Serial serial = serial_of(id);
  Lock lock = participant_.lock();
  for (bool fetched = false;; fetched = true, for_update = false) {
    participant_.raise_failure();
    note_want({&id, 1});
    const Part* part = nullptr;
    if (!footprint_.locking) {
      part = view_part_with(id);
    } else if (!for_update) {
      part = hold_object(id);
    }
    // The error may have passed, so only the server says that an object is lost.
    if (part != nullptr && (fetched || part->has_sound(serial))) {
      credit_guess();
      part->lent = true;
      part->used.add(serial);
      return find_in_page(part->image, serial);
    }
    fetch_object(lock, id, for_update);
  }
}

const Part* Reader::hold_object(ObjectId id) {
  const PageId page = page_of(id);
  const Serial serial = serial_of(id);
  Footprint::Hold& hold = footprint_.holds[page];
  if (hold.may_read(serial)) return &*hold.part;
  if (hold_cached(page, hold, client_.now()) &&
      may_read_unlocked(hold.readable, *hold.part, serial)) {
    note_read(page, hold, {serial, serial});
    return &*hold.part;
  }
  if (!scanned_ || scanned_->first != page) return nullptr;
  // The file's lock covers the page that a scan is at.
  hold.cached_in = 0;
  replace(page, hold.part, Part::whole(scanned_->second), {});
  hold.locked = ObjectSet::all();
  return &*hold.part;
}

const Part* Reader::view_part_with(ObjectId id) {
  const Part* seen = part_of(page_of(id));
  if (seen == nullptr || !seen->has(serial_of(id))) seen = view_cached(page_of(id), client_.now());
  return seen != nullptr && seen->has(serial_of(id)) ? seen : nullptr;
}

void Reader::fetch_object(Lock& lock, ObjectId id, bool for_update) {
  const PageId page_limit = client_.current_->session.page_limit();
  auto [pages, follow_bytes, miss, glance, gaps] = plan_.for_read(id, page_limit);
  // With its header locked, the leaf's other keys can be read from the cache.
  if (footprint_.locking && !for_update && wishes_.seeker != nullptr &&
      serial_of(id) >= tree::first_bucket_serial) {
    pages.front().objects.add(tree::header_serial);
  }
  const bool large = last_page_bytes_ > 2 * limits::page;
  FetchOptions options{.page_bytes = large ? limits::stored_object : limits::page,
                       .for_update = for_update,
                       .follow_bytes = follow_bytes,
                       .miss = miss,
                       .glance = glance && !footprint_.locking,
                       .gaps = std::move(gaps),
                       .seeks = seeks()};
  if (follow_bytes > 0 && wishes_.seeker == nullptr) {
    siblings_.note_reach(fetched_bytes_ - std::exchange(fetched_by_last_miss_, fetched_bytes_));
    options.siblings = siblings_.on_miss(id, {footprint_, client_.cache_}, page_limit);
    if (!options.siblings.empty())
      options.follow_bytes = plan_.widen(miss, options.siblings.size());
    siblings_.note_reach(options.follow_bytes);
  }
  try {
    fetch_and_keep(lock, pages, std::move(options));
  } catch (const Corrupt&) {
    if (pages.size() == 1) throw;
    // The damage may be a neighbour's.
    fetch_and_keep(lock, {pages.data(), 1}, {.for_update = for_update});
  }
}

void Reader::view_glanced(PageId page) {
  const auto part = std::ranges::lower_bound(glanced_, page, {}, &protocol::PageReply::page);
  if (part == glanced_.end() || part->page != page || part->covers.empty()) return;
  probe<"private guess used">();
  guess_used_ = glanced_from_;
  view(page, {std::move(part->content), std::exchange(part->covers, {}), part->size});
}

const Part& Reader::view(PageId page, Part part) {
  viewed_ = nullptr;
  std::optional<Part>& seen = footprint_.seen[page];
  // Reading ahead may bring a page that it has, and perhaps only a remnant of it this time.
  if (!seen || !seen->is_all_sound()) replace(page, seen, std::move(part), ObjectSet::all());
  return *seen;
}

const Part* Reader::view_cached(PageId page, Time now) {
  view_glanced(page);
  const Part* seen = part_of(page);
  PageCache::Copy* copy = client_.current_->session.for_view(footprint_, page, now);
  if (copy == nullptr || (seen != nullptr && seen->known.contains(copy->known))) return seen;
  copy->image.warm_slots();
  note_use(page, *copy, seen == nullptr);
  return &view(page, static_cast<const Part&>(*copy));
}

bool Reader::hold_cached(PageId page, Footprint::Hold& hold, Time now) {
  Session& session = client_.current_->session;
  if (hold.cached_in == client_.cache_.generation() && session.use_lease(now)) return true;
  const auto [copy, readable] = session.for_update(footprint_, page, now);
  if (copy == nullptr) return false;
  hold.cached_in = 0;
  note_use(page, *copy, !hold.part);
  replace(page, hold.part, static_cast<const Part&>(*copy), hold.locked);
  const ObjectSet barred = session.contested().in(page, now);
  if (!barred.empty()) hold.part->known = hold.part->known.without(barred.without(hold.locked));
  hold.readable = readable;
  hold.cached_in = client_.cache_.generation();
  return true;
}

void Reader::note_use(PageId page, PageCache::Copy& copy, bool first) {
  if (const auto miss = std::exchange(copy.usage.guessed, std::nullopt)) guess_used_ = miss;
  if (!first) return;
  ++client_.counters_.page_hits;
  upkeep().on_use(page, copy, footprint_.began, footprint_.fetched);
}

void Reader::note_fetched_use(const protocol::PageRequest& request, bool late) {
  PageCache::Copy* copy = client_.cache_.find(request.page);
  if (copy == nullptr) return;
  Upkeep::on_fetched(request, *copy);
  copy->used.add(request.objects);
  if (!footprint_.has_used(request.page))
    upkeep().on_use(request.page, *copy, footprint_.began, late);
}

bool Reader::note_want(std::span<const ObjectId> run, bool alone) {
  return footprint_.fetched && upkeep().on_want(run, alone);
}

void Reader::credit_guess() {
  if (guess_used_) plan_.note_saved_trip(*std::exchange(guess_used_, std::nullopt));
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

void Reader::replace(PageId page, std::optional<Part>& part, Part newer, const ObjectSet& kept) {
  if (part && part->image.whole() && !newer.known.is_all()) {
    newer.complete_from(part->image, part->known.within(kept));
  }
  if (part) newer.used.add(part->used);
  if (part && part->image.same_as(newer.image)) {
    newer.lent = part->lent;
  } else if (part) {
    if (!newer.was_whole()) outgrown_.note(page, *part);
    if (part->lent) retired_.push_back(part->image);
  }
  part = std::move(newer);
}

std::optional<Object> Reader::peek(ObjectId id, bool anew) {
  const PageId page = page_of(id);
  if (is_view_) return find(id);
  Lock lock = participant_.lock();
  participant_.raise_failure();
  if (footprint_.locking) {
    Footprint::Hold& hold = footprint_.holds[page];
    const auto has = [&] { return hold.part && hold.part->has_sound(serial_of(id)); };
    if (anew && has() && hold.part->image.whole() && !hold.locked.contains(serial_of(id))) {
      hold.part->known.remove({serial_of(id), serial_of(id)});
      hold.cached_in = 0;
    }
    const PageCache::Copy* copy =
        has() || hold_cached(page, hold, client_.now()) ? nullptr : client_.cache_.find(page);
    if (copy != nullptr && copy->tracked()) {  // It will do for a hint, though not for a read.
      replace(page, hold.part, static_cast<const Part&>(*copy), hold.locked);
      hold.cached_in = 0;
    }
    if (!has()) {
      const protocol::PageRequest whole{page};
      fetch_and_keep(lock, {&whole, 1}, {.seeks = seeks()});
    }
    if (footprint_.locking) {
      const Part& part = footprint_.holds.at(page).part.value();
      part.lent = true;
      part.used.add(serial_of(id));
      return part.image.find(serial_of(id));
    }
  }
  lock.unlock();
  return find(id);
}

bool Reader::prefetch(std::span<const ObjectId> ids, std::size_t page_bytes) {
  Lock lock = participant_.lock();
  participant_.raise_failure();
  warm_copies(ids);
  std::vector<protocol::PageObjects> pages = by_page(lacking(ids));
  if (pages.empty()) {
    credit_guess();
    return warm_objects(ids);
  }
  // Each page that is named costs the server something, even if it has nothing to send.
  const auto goes_unnamed = [&, now = client_.now()](const protocol::PageObjects& some) {
    return client_.current_->session.needs_only_an_exchange(footprint_, some, now);
  };
  if (std::erase_if(pages, goes_unnamed) > 0) {
    probe<"copy confirmed without being named">();
    prefetch_pages(lock, std::move(pages), page_bytes);
    pages = by_page(lacking(ids));
  }
  if (!pages.empty()) prefetch_pages(lock, std::move(pages), page_bytes);
  return warm_objects(ids);
}

void Reader::prefetch_pages(Lock& lock, std::vector<protocol::PageObjects> pages,
                            std::size_t page_bytes) {
  if (pages.empty()) {
    const bool locking = footprint_.locking;
    const auto call = participant_.ask(protocol::Fetch{.key = footprint_.key});
    protocol::Reply& reply = participant_.await(lock, *call);
    if (footprint_.locking == locking) std::ignore = expect<protocol::Pages>(reply);
    return;
  }
  std::vector<protocol::PageRequest> wanted;
  wanted.reserve(pages.size());
  for (protocol::PageObjects& some : pages) {
    protocol::PageRequest request = plan_.for_prefetch(std::move(some));
    if (footprint_.locking && wishes_.seeker != nullptr) {
      request.part = !is_time_for_whole_leaf(footprint_.holds[request.page]);
    }
    add_in_pieces(wanted, std::move(request));
  }
  fetch_and_keep(lock, wanted,
                 {.page_bytes = page_bytes,
                  .prefetch = true,
                  .follow_bytes = plan_.follow_bytes_for(wanted),
                  .miss = Miss::prefetch});
}

void Reader::refresh(Lock& lock, const Reservation& reservation) {
  std::vector<protocol::PageRequest> wanted;
  for (const auto& [page, read, written] : reservation) {
    add_in_pieces(wanted, {.page = page, .objects = read, .part = !read.is_all()});
  }
  try {
    fetch_and_keep(lock, wanted, {.prefetch = true});
  } catch (const Corrupt&) {
    participant_.raise_failure();  // Otherwise the program may not come to the damage this time.
  }
}

void Reader::follow(std::span<const ObjectId> ids, std::uint32_t depth, std::size_t bytes) {
  Lock lock = participant_.lock();
  Walk walk;
  for (const ObjectId id : ids) walk.add(id, depth);
  std::size_t left = bytes;
  for (bool has_asked = false;;) {
    participant_.raise_failure();
    if (!outgrown_.empty()) {
      fetch_and_keep(lock, {}, {.prefetch = true});
      continue;
    }
    const std::size_t unspent =
        std::exchange(left, walk.go_on({footprint_, client_.cache_}, left, limits::leads_per_fetch,
                                       client_.current_->session.page_limit()));
    // An update cannot get further if the cache does not keep what it is sent.
    if (walk.edge().empty() || left == 0 || (has_asked && left == unspent)) return;
    std::vector<protocol::Lead> leads = walk.edge();
    std::ranges::stable_sort(leads, std::greater(), &protocol::Lead::depth);
    const auto allowed =
        static_cast<std::uint32_t>(std::min<std::size_t>(left, most_reach_bytes()));
    const bool locking = footprint_.locking;
    const std::uint64_t before = client_.counters_.bytes_received;
    const auto call = participant_.ask(protocol::Fetch{.key = footprint_.key,
                                                       .bulk = would_flush_cache(),
                                                       .reach_bytes = allowed,
                                                       .leads = std::move(leads)});
    protocol::Reply& reply = participant_.await(lock, *call);
    has_asked = footprint_.locking == locking;
    if (!has_asked) continue;
    auto& pages = expect<protocol::Pages>(reply);
    client_.pace_.note(pages.cut_short ? allowed : 0, client_.counters_.bytes_received - before,
                       call->answered - call->sent);
    const std::size_t came = take_reached(pages.reached);
    if (!pages.cut_short || came == 0) return;
    if (allowed == left) break;
  }
  siblings_.note_hint(ids, bytes);
  plan_.note_hint(bytes);
}

// It all comes in one message, behind which the session's others wait.
std::uint32_t Reader::most_reach_bytes() const {
  return static_cast<std::uint32_t>(std::min(client_.pace_.bytes(), limits::follow_bytes));
}

std::vector<protocol::Seek> Reader::seeks() const {
  if (wishes_.seeker == nullptr) return {};
  auto seeks = wishes_.seeker->seeks({footprint_, client_.cache_});
  for (protocol::Seek& seek : seeks) {
    seek.whole_leaf = seek.whole_leaf &&
                      (client_.cache_.has_room() || client_.cache_.guesses().take_whole_page());
  }
  return seeks;
}

std::size_t Reader::take_reached(std::span<protocol::PageReply> reached) {
  std::size_t bytes = 0;
  for (protocol::PageReply& page : reached) {
    bytes += page.content.size();
    Part part{std::move(page.content), std::move(page.covers), page.size};
    if (footprint_.locking) {
      Footprint::Hold& hold = footprint_.holds[page.page];
      // Reads will find it in the cache, and an image that has been lent would be kept for good.
      if (hold.part && hold.part->lent && page.standing != Standing::untracked) continue;
      // It came under no lock, and perhaps in an earlier state than a lock that came with it.
      part.known = part.known.without(hold.locked);
      replace(page.page, hold.part, std::move(part), hold.locked);
      hold.cached_in = 0;
    } else {
      // The cache has added it to its own copy already, whose image the view can share.
      const PageCache::Copy* copy =
          client_.current_->session.for_view(footprint_, page.page, client_.now());
      if (copy != nullptr && copy->known.contains(part.known))
        part = static_cast<const Part&>(*copy);
      view(page.page, std::move(part));
    }
  }
  client_.counters_.page_misses += reached.size();
  fetched_bytes_ += bytes;
  return bytes;
}

void Reader::keep_if_room(std::span<const protocol::PageReply> pages) {
  for (const protocol::PageReply& page : pages) {
    if (page.covers.is_all() && page.content.whole() && page.content.size() > 0) {
      client_.cache_.keep_if_room(page.page, page.content, page.version);
    }
  }
}

void Reader::warm_copies(std::span<const ObjectId> ids) {
  SmallVector<PageId, 64> pages;
  for_each_run(ids.first(std::min<std::size_t>(ids.size(), most_warmed)),
               [&](PageId page, auto /*run*/) {
                 if (!footprint_.has_used(page)) pages.push_back(page);
               });
  client_.cache_.warm(pages, std::identity(), PageCache::Warm::slots);
}

void Reader::add_lacking_of_hold(std::span<const ObjectId> run, Time now,
                                 std::vector<ObjectId>& lacking) {
  const PageId page = page_of(run.front());
  Footprint::Hold& hold = footprint_.holds[page];
  const Part* cached = nullptr;
  Unlocked readable = Unlocked::nothing;
  ObjectSet barred;
  Session& session = client_.current_->session;
  // An image that has been lent is kept for good, so only a read may replace it.
  if (hold.part && hold.part->lent) {
    const auto [copy, what] = session.for_update(footprint_, page, now);
    cached = copy;
    readable = what;
    barred = session.contested().in(page, now);
  } else if (hold_cached(page, hold, now)) {
    cached = &*hold.part;
    readable = hold.readable;
  }
  if (cached != nullptr && cached->known.is_all() && readable == Unlocked::anything &&
      barred.empty())
    return;
  std::ranges::copy_if(run, std::back_inserter(lacking), [&](ObjectId id) {
    const Serial serial = serial_of(id);
    if (cached != nullptr && may_read_unlocked(readable, *cached, serial) &&
        !barred.contains(serial))
      return false;
    return !hold.may_read(serial) || !hold.part->has_sound(serial);
  });
}

std::vector<ObjectId> Reader::lacking(std::span<const ObjectId> ids) {
  std::vector<ObjectId> lacking;
  const Time now = client_.now();
  bool any_changed = false;
  for_each_run(ids, [&](PageId page, auto run) {
    any_changed |= note_want(run, /*alone=*/!any_changed);
    if (footprint_.locking) return add_lacking_of_hold(run, now, lacking);
    const Part* part = part_of(page);
    const auto has = [&](ObjectId id) { return part != nullptr && part->has_sound(serial_of(id)); };
    if ((part != nullptr && part->is_all_sound()) || std::ranges::all_of(run, has)) return;
    part = view_cached(page, now);
    if (part == nullptr) lacking.reserve(ids.size());
    std::ranges::remove_copy_if(run, std::back_inserter(lacking), has);
  });
  return lacking;
}

// Says whether any of them may be a stub.
bool Reader::warm_objects(std::span<const ObjectId> ids) {
  bool stubs = false;
  for_each_run(ids, [&](PageId page, auto run) {
    const Part* part = part_of(page);
    if (part == nullptr) return;
    // What an update has not taken yet is unknown here.
    const auto has = [&](ObjectId id) { return part->has(serial_of(id)); };
    stubs |= part->image.has_stubs() || (part->lent && !std::ranges::all_of(run, has));
    if (run.data() - ids.data() >= most_warmed) return;
    for (const ObjectId id : run) {
      if (const auto object = find_in_page(part->image, serial_of(id))) warm(object->bytes);
    }
  });
  return stubs;
}

const Part* Reader::part_of(PageId page) const {
  if (footprint_.locking) {
    const Footprint::Hold* hold = find_in(footprint_.holds, page);
    return hold != nullptr && hold->part ? &*hold->part : nullptr;
  }
  const auto* seen = find_in(footprint_.seen, page);
  return seen != nullptr && *seen ? &**seen : nullptr;
}

std::vector<Page> Reader::read_pages(std::span<const PageId> pages, bool bulk,
                                     std::size_t page_bytes) {
  for (Lock lock = participant_.lock();;) {
    participant_.raise_failure();
    std::vector<Page> images(pages.size());
    std::vector<protocol::PageRequest> wanted;
    std::vector<Page*> gaps;
    for (std::size_t i = 0; i < pages.size(); ++i) {
      if (auto image = whole_page(pages[i])) {
        images[i] = std::move(*image);
      } else {
        wanted.push_back({pages[i], ObjectSet::all()});
        gaps.push_back(&images[i]);
      }
    }
    bulk |= would_flush_cache();
    auto fetched = fetch(lock, wanted, {.page_bytes = page_bytes, .bulk = bulk});
    if (!fetched) continue;
    for (std::size_t i = 0; i < gaps.size(); ++i) *gaps[i] = std::move(fetched->parts[i].image);
    if (bulk && !pages.empty() && images.back().whole()) streamed_ = {pages.back(), images.back()};
    return images;
  }
}

std::optional<Page> Reader::whole_page(PageId page) {
  if (streamed_ && streamed_->first == page) return streamed_->second;
  note_want(std::array{object_id(page, chunk_serial)});
  Session& session = client_.current_->session;
  const Part* had = part_of(page);
  Footprint::Hold* hold = footprint_.locking ? &footprint_.holds[page] : nullptr;
  if (had != nullptr && had->is_all_sound() && (hold == nullptr || hold->locked.is_all())) {
    return had->image;
  }
  PageCache::Copy* copy = nullptr;
  if (hold == nullptr) {
    copy = session.for_view(footprint_, page, client_.now());
  } else {  // An update that read a whole unretained page unlocked would lose to any write to it.
    copy = hold->covered ? session.tracked(page) : session.retained(page, client_.now());
  }
  if (copy == nullptr || !copy->known.is_all()) return std::nullopt;
  upkeep().on_use(page, *copy, footprint_.began, footprint_.fetched);
  copy->used.add(ObjectSet::all());
  if (hold == nullptr) {
    viewed_ = nullptr;
    if (!footprint_.snapshot) footprint_.seen.try_emplace(page);
    return copy->image;
  }
  if (hold->part) replace(page, hold->part, static_cast<const Part&>(*copy), {});
  if (!hold->locked.is_all()) note_read(page, *hold, ObjectSet::all().ranges().front());
  return copy->image;
}

protocol::Fetch Reader::take_request(Requests& rest, const FetchOptions& options) const {
  protocol::Fetch fetch{.key = footprint_.key,
                        .bulk = options.bulk,
                        .for_update = options.for_update,
                        .chunks = options.chunks};
  fetch.pages.reserve(std::min(rest.size(), most_pages_per_request));
  for (std::size_t bytes = 0; !rest.empty() && bytes < bytes_per_request; rest = rest.subspan(1)) {
    protocol::PageRequest& request = fetch.pages.emplace_back(rest.front());
    const auto* hold = footprint_.locking ? find_in(footprint_.holds, request.page) : nullptr;
    if (hold != nullptr && hold->covered) request = {request.page};
    bytes += request.part ? options.page_bytes / 2 : options.page_bytes;
  }
  return fetch;
}

std::size_t Reader::fetch_round(Lock& lock, Requests wanted, const FetchOptions& options,
                                Calls& calls) {
  const std::size_t earlier = calls.size();
  const std::uint64_t received = client_.counters_.bytes_received;
  const std::size_t reach_for_a_page = client_.pace_.prefetch_bytes() / wanted.size();
  Requests rest = wanted;
  while (!rest.empty() && (calls.size() == earlier || participant_.may_ask_ahead())) {
    protocol::Fetch fetch = take_request(rest, options);
    if (calls.empty()) {
      fetch.seeks = options.seeks;
      if (!options.bulk) fetch.upkeep = options.gaps;
      fetch.keep_followed = !options.glance;
      fetch.follow_bytes = options.bulk ? 0 : options.follow_bytes;
      if (fetch.follow_bytes > 0) fetch.siblings = options.siblings;
    }
    if (fetch.chunks || !fetch.seeks.empty()) {
      fetch.reach_bytes = static_cast<std::uint32_t>(
          std::min<std::size_t>(most_reach_bytes(), reach_for_a_page * fetch.pages.size()));
    }
    calls.push_back(participant_.ask(std::move(fetch)));
    calls.back()->miss = options.miss;
  }
  const Requests asked = wanted.first(wanted.size() - rest.size());
  if (footprint_.locking && options.prefetch) {
    for (const protocol::PageRequest& page : asked) orders_.note_fetch(page.page);
  }
  for (const auto& call : std::span(calls).subspan(earlier)) participant_.await(lock, *call);
  client_.pace_.note(asked.size() * options.page_bytes, client_.counters_.bytes_received - received,
                     calls.back()->answered - calls[earlier]->sent);
  return asked.size();
}

void Reader::hold_fetched(const protocol::PageRequest& request, const Part& part, bool keep) {
  Footprint::Hold& hold = footprint_.holds[request.page];
  hold.cached_in = 0;
  if (hold.part || keep) replace(request.page, hold.part, part, hold.locked);
  hold.locked.add(hold.covered ? ObjectSet::all() : request.objects);
}

std::optional<Reader::Fetched> Reader::fetch(Lock& lock, Requests wanted,
                                             const FetchOptions& options) {
  const bool locking = footprint_.locking;
  const bool late = footprint_.fetched;
  guess_used_.reset();
  struct Fetching {
    Footprint& footprint;
    ~Fetching() { footprint.fetching = {}; }
  } const fetching{footprint_};
  footprint_.fetching = wanted;
  Calls calls;
  for (auto rest = wanted; !rest.empty();) {
    const Pace& pace = client_.pace_;
    const std::size_t bytes = options.prefetch ? pace.prefetch_bytes() : pace.bytes();
    const std::size_t count = std::min(rest.size(), bytes / options.page_bytes);
    rest = rest.subspan(fetch_round(lock, rest.first(count), options, calls));
  }
  if (footprint_.locking != locking) {
    probe<"read on after being overruled">();
    return std::nullopt;
  }
  Fetched fetched;
  std::vector<Part>& parts = fetched.parts;
  parts.reserve(wanted.size());
  for (const auto& call : calls) {
    for (protocol::PageReply& page : expect<protocol::Pages>(*call->reply).pages) {
      const protocol::PageRequest& request = wanted[parts.size()];
      const Part& part =
          parts.emplace_back(Part{std::move(page.content), std::move(page.covers), page.size});
      if (!part.known.contains(request.part ? request.objects : ObjectSet::all())) {
        throw Unavailable("the server did not send what was asked for");
      }
      last_page_bytes_ = part.page_size;
      fetched_bytes_ += part.image.size();
      if (!options.bulk && !request.objects.empty()) note_fetched_use(request, late);
      if (locking) {
        hold_fetched(request, part, options.keep);
      } else if (options.keep) {
        view(page.page, part);
      }
    }
  }
  if (!locking && options.follow_bytes > 0 && !calls.empty()) {
    glanced_ = std::move(std::get<protocol::Pages>(*calls.front()->reply).followed);
    std::erase_if(glanced_, [](const auto& part) { return part.standing != Standing::untracked; });
    glanced_from_ = options.miss;
  }
  for (const auto& call : calls) {
    auto& reached = std::get<protocol::Pages>(*call->reply).reached;
    std::ranges::move(reached, std::back_inserter(fetched.reached));
  }
  return fetched;
}

void Reader::fetch_and_keep(Lock& lock, Requests wanted, FetchOptions options) {
  if (!outgrown_.empty()) {
    const std::vector<PageId> pages = outgrown_.take();
    std::vector<protocol::PageRequest> more(wanted.begin(), wanted.end());
    HashSet<PageId> named;
    for (protocol::PageRequest& request : more) {
      if (!std::ranges::binary_search(pages, request.page)) continue;
      request.part = false;
      named.insert(request.page);
    }
    for (const PageId page : pages) {
      const Part* part = part_of(page);
      if (part != nullptr && !part->was_whole() && !named.contains(page)) more.push_back({page});
    }
    try {
      return fetch_and_keep_only(lock, more, options);
    } catch (const Corrupt&) {
      participant_.raise_failure();  // Otherwise the damage may be in a page that was added.
    }
  }
  fetch_and_keep_only(lock, wanted, std::move(options));
}

void Reader::fetch_and_keep_only(Lock& lock, Requests wanted, FetchOptions options) {
  options.bulk = would_flush_cache();
  // The server sends a stub's chunks blindly. Asked for by name, they come only if they have
  // changed.
  options.chunks = wishes_.chunks && std::ranges::none_of(wanted, [&](const auto& request) {
                     return has_chunks_for(client_.cache_, request);
                   });
  options.keep = true;
  const auto unlocked = options.for_update
                            ? std::nullopt
                            : client_.current_->session.unlocked(footprint_, wanted, client_.now());
  auto fetched = fetch(lock, unlocked ? Requests(*unlocked) : wanted, options);
  if (!fetched) return;
  if (options.chunks) {
    for (const protocol::PageReply& chunk : fetched->reached) note_fetched_use({chunk.page}, false);
  }
  take_reached(fetched->reached);
}

// A long view may fill the cache, but not empty it.
bool Reader::would_flush_cache() const {
  const PageCache& cache = client_.cache_;
  return !footprint_.locking && fetched_bytes_ > cache.capacity() / 4 &&
         cache.bytes() > cache.capacity() / 16 * 15;
}

void Reader::cover(std::span<const PageId> pages) {
  if (is_view_) return;
  const Lock lock(client_.mutex_);
  if (!footprint_.locking) return;
  for (const PageId page : pages) footprint_.holds[page].covered = true;
}

void Reader::release() {
  const Lock lock = participant_.lock();
  viewed_ = nullptr;
  retired_.clear();
  glanced_.clear();
  siblings_ = {};
  outgrown_ = {};
  client_.cache_.note_uses(footprint_);
  // Until a view knows its snapshot, it must remember which pages it has read.
  if (footprint_.snapshot) footprint_.seen.clear();
  for (auto& [page, part] : footprint_.seen) part.reset();
  for (auto& [page, hold] : footprint_.holds) {
    hold.part.reset();
    hold.cached_in = 0;
  }
}

std::optional<Object> Reader::locked(ObjectId id) const {
  const Footprint::Hold* hold = find_in(footprint_.holds, page_of(id));
  const Serial serial = serial_of(id);
  if (hold == nullptr || !hold->may_read(serial) || !hold->part->has_sound(serial))
    return std::nullopt;
  return hold->part->image.find(serial);
}

bool Reader::has_locked(ObjectId id) {
  const Lock lock(client_.mutex_);
  const Footprint::Hold* hold = find_in(footprint_.holds, page_of(id));
  return hold != nullptr && hold->locked.contains(serial_of(id));
}

std::size_t Reader::known_size(PageId page) {
  const Footprint::Hold* hold = find_in(footprint_.holds, page);
  if (hold != nullptr && hold->part) return hold->part->page_size;
  const PageCache::Copy* copy = client_.cache_.find(page);
  return copy != nullptr ? copy->page_size : 0;
}

}  // namespace strake::client
