#include "engine/reading/reader.hpp"

#include <algorithm>

#include <strake/errors.hpp>

#include "base/probe.hpp"
#include "model/limits.hpp"
#include "model/remnant.hpp"
#include "model/stub.hpp"

namespace strake::client {
namespace {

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

}  // namespace

Reader::Reader(Client& client, Participant& participant, SerialOrders& orders)
    : client_(client),
      participant_(participant),
      orders_(orders),
      footprint_(participant.footprint()),
      is_view_(participant.is_view()),
      plan_(client.cache_, footprint_, wishes_) {}

std::optional<Object> Reader::find_slowly(ObjectId id, bool for_update) {
  const Part* seen = is_view_ ? part_of(page_of(id)) : nullptr;
  if (seen == nullptr || !seen->has(serial_of(id)) || !seen->image.whole()) {
    Lock lock = participant_.lock();
    return find(lock, id, for_update);
  }
  viewed_id_ = page_of(id);
  viewed_ = seen;
  seen->lent = true;
  seen->used.add(serial_of(id));
  return find_in_page(seen->image, serial_of(id));
}

std::optional<Object> Reader::find(Lock& lock, ObjectId id, bool for_update) {
  const Serial serial = serial_of(id);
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
    const Part* sent = footprint_.locking ? held_part(page_of(id)) : nullptr;
    if (sent != nullptr && Remnant::is_denial(sent->image)) Remnant::of(sent->image)->loss.raise();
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
  CachePolicy::on_fetched(request, *copy);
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
  const auto lend = [&](const Part& part) {
    part.lent = true;
    part.used.add(serial_of(id));
    return part.image.find(serial_of(id));
  };
  const Part* held = anew ? nullptr : held_part(page);
  if (held != nullptr && held->has_sound(serial_of(id))) return lend(*held);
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
    if (footprint_.locking) return lend(footprint_.holds.at(page).part.value());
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
  const auto goes_unnamed =
      [&, now = client_.now()](const protocol::PageObjects& some) STRAKE_REQUIRES(client_mutex) {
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
    client_mutex.assume_held();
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
      if (const auto object = find_in_page(part->image, serial_of(id))) strake::warm(object->bytes);
    }
  });
  return stubs;
}

void Reader::warm(PageId page) const {
  const Part* part = is_view_ ? part_of(page) : held_part(page);
  if (part != nullptr) strake::warm(part->image.encoded().bytes(), 2 * limits::page);
}

const Part* Reader::held_part(PageId page) const {
  const Footprint::Hold* hold = find_in(footprint_.holds, page);
  return hold != nullptr && hold->part ? &*hold->part : nullptr;
}

const Part* Reader::part_of(PageId page) const {
  if (footprint_.locking) return held_part(page);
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
  if (Client::Current* now = participant_.current()) now->session.upkeep().note_uses(footprint_);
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
  if (const Part* held = held_part(page)) return held->page_size;
  const Lock lock = participant_.lock();
  const PageCache::Copy* copy = client_.cache_.find(page);
  return copy != nullptr ? copy->page_size : 0;
}

}  // namespace strake::client
