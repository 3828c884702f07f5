#include "engine/prefetch/fetch_plan.hpp"

#include "base/probe.hpp"
#include "engine/cache/footprint.hpp"
#include "model/references.hpp"

namespace strake::client {
namespace {

// These all fit one request.
constexpr std::size_t most_in_part = 31;
// About what saving one round trip is worth.
constexpr std::uint32_t first_follow_bytes = 20 * limits::kib;
constexpr std::uint32_t later_follow_bytes = 32 * limits::kib;
constexpr std::size_t search_bytes = 4 * limits::kib;
constexpr std::uint32_t most_follow_bytes = 512 * limits::kib;

// A few guessed objects must not hide a page from the reading ahead, which would have brought it
// all.
bool lacks_most(const PageCache::Copy* copy) { return copy == nullptr || !copy->was_whole(); }

bool has_read(const Footprint& footprint, PageId page) {
  const Footprint::Hold* hold = find_in(footprint.holds, page);
  const auto* part = hold != nullptr ? &hold->part : find_in(footprint.seen, page);
  return part == nullptr || !*part ||
         !(*part)->used.empty();  // One that it has let go may have been.
}

}  // namespace

protocol::PageRequest FetchPlan::request(protocol::PageObjects wanted,
                                         const PageCache::Copy* copy) {
  const bool lacks = copy == nullptr || !copy->known.contains(wanted.objects);
  const bool whole =
      (copy != nullptr && copy->was_whole() && copy->tracked() && !copy->usage.to_narrow) ||
      (lacks && guesses_.take_whole_page());
  if (!whole && in_part_.size() < most_in_part) in_part_.push_back(wanted.page);
  protocol::PageRequest request{wanted.page, std::move(wanted.objects), !whole};
  // N11: an update could not read the rest of a page that is not tracked.
  if (!(whole && footprint_.locking) && passes(request.page, copy)) {
    probe<"page passed the cache by">();
    request.keep = protocol::Keep::no;
  }
  return request;
}

protocol::PageRequest FetchPlan::for_prefetch(protocol::PageObjects wanted) {
  const PageCache::Copy* copy = cache_.find(wanted.page);
  return request(std::move(wanted), copy);
}

std::uint32_t FetchPlan::follow_bytes_for(std::span<const protocol::PageRequest> prefetch) {
  const bool only_confirms = std::ranges::all_of(prefetch, [&](const protocol::PageRequest& page) {
    const PageCache::Copy* copy = cache_.find(page.page);
    return copy != nullptr && copy->known.contains(page.objects);
  });
  if (only_confirms) return 0;
  const std::uint32_t bytes = follow_bytes(Miss::prefetch);
  // Searching so many objects costs the server something even if it finds no reference.
  if (bytes > 0) guesses_.note_followed(Miss::prefetch, search_bytes);
  return bytes;
}

FetchPlan::Planned FetchPlan::for_read(ObjectId id, PageId page_limit) {
  const PageId page = page_of(id);
  const PageCache::Copy* copy = cache_.find(page);
  const bool has = copy != nullptr && copy->has(serial_of(id));
  const bool in_part = std::ranges::count(in_part_, page) > 0;
  Planned plan;
  plan.pages.emplace_back();
  if (!has && in_part && (copy == nullptr || !copy->was_whole())) complete_parts(plan.pages, page);
  // The rest of the page costs little beside the round trip, while it pushes nothing out.
  const ObjectSet object(serial_of(id));
  plan.pages.front() = !has && cache_.has_room() && !passes(page, copy)
                           ? protocol::PageRequest{page, object}
                           : request({page, object}, copy);
  if (has && copy->tracked()) {  // It only confirms or locks.
    if (has_missed_) return plan;
    glancing_ &= copy->usage.credit < 2;
    if (auto gaps = gaps_among_references(*copy, serial_of(id), page_limit)) {
      plan.gaps = std::move(*gaps);
      return plan;
    }
  }
  // References are worth a full cache's room, and the server's tracking, only where the program
  // keeps coming back.
  glancing_ &= !cache_.has_room() && (copy == nullptr || copy->usage.credit < 2);
  plan.glance = glancing_;

  if (plan.pages.size() == 1 && !has) {
    const PageRun ahead = read_ahead_.after(page);
    for (std::uint32_t i = 0; i < ahead.count; ++i) plan.pages.push_back({ahead.first + i});
    if (ahead.count == 0 && lacks_most(copy)) add_neighbours(plan.pages);
  }
  plan.miss = std::exchange(has_missed_, true) ? Miss::later : Miss::first;
  plan.follow_bytes =
      follow_bytes(plan.miss, plan.pages.size() * limits::page >= 2 * later_follow_bytes);
  return plan;
}

std::optional<FetchPlan::Requests> FetchPlan::gaps_among_references(const Part& part, Serial serial,
                                                                    PageId page_limit) {
  constexpr std::size_t fewest = 8;
  constexpr std::size_t most = 128;
  const auto object = part.image.find(serial);
  if (!object || object->kind != Kind::plain) return Requests();
  SmallVector<ObjectId, most> references;
  for_each_reference(object->bytes, page_limit, [&](ObjectId id) {
    if (references.size() < most) references.push_back(id);
  });
  if (references.size() < fewest) return Requests();
  cache_.warm(references, page_of);
  std::vector<ObjectId> lacking;
  std::ranges::copy_if(references, std::back_inserter(lacking), [&](ObjectId id) {
    const PageCache::Copy* copy = cache_.find(page_of(id));
    return copy == nullptr || !copy->tracked() || !copy->has(serial_of(id));
  });
  if (2 * lacking.size() > references.size()) return std::nullopt;
  Requests gaps;
  if (lacking.empty() || !guesses_.may_follow(Miss::gap)) return gaps;
  for (auto& [page, objects] : by_page(std::move(lacking))) {
    const PageCache::Copy* copy = cache_.find(page);
    if (copy != nullptr && copy->usage.busy_until != Time::min() && !copy->tracked()) continue;
    gaps.push_back({page, std::move(objects), true, protocol::Keep::tracked});
  }
  return gaps;
}

// A part of the `missed` page proved too little, so the other parts probably will too.
void FetchPlan::complete_parts(Requests& pages, PageId missed) {
  probe<"part proved too little">();
  guesses_.regret_part();
  for (const PageId other : std::exchange(in_part_, {})) {
    const bool planned = std::ranges::count(pages, other, &protocol::PageRequest::page) > 0;
    if (other != missed && !planned) pages.push_back({other});
  }
}

// They are a guess, so they take only room that the cache has to spare. Those that go unread would
// use it all up before a long transaction had fetched what it needs.
void FetchPlan::add_neighbours(Requests& pages) {
  if (!cache_.has_room()) return;
  const PageId missed = pages.front().page;
  const PageRun around = read_ahead_.around(missed);
  const std::size_t most_unread = cache_.capacity() / 8 / limits::page;
  if (around.count > 0 && unread_neighbours_.size() > most_unread) {
    std::erase_if(unread_neighbours_, [&](PageId page) { return has_read(footprint_, page); });
    if (unread_neighbours_.size() > most_unread) return;
  }
  for (PageId page = around.first; page - around.first < around.count; ++page) {
    if (page == missed || !lacks_most(cache_.find(page))) continue;
    pages.push_back({page});
    unread_neighbours_.push_back(page);
  }
}

// The reach grows for as long as the transaction uses what it is sent, but not beyond what the
// round trips that this last saved were worth. One that is saved for a prefetch is a whole level's.
std::uint32_t FetchPlan::follow_bytes(Miss miss, bool reads_ahead) {
  const std::uint32_t least = miss == Miss::first ? first_follow_bytes : later_follow_bytes;
  const std::size_t worth = miss == Miss::prefetch ? most_follow_bytes : Guesses::bytes_for_a_trip;
  const auto grown = static_cast<std::uint32_t>(
      std::min(std::size_t{2} * last_follow_bytes_, std::exchange(saved_trips_, 0) * worth));
  last_follow_bytes_ = guesses_.may_follow(miss) || reads_ahead
                           ? std::min(std::max(least, grown), most_to_follow())
                           : 0;
  return last_follow_bytes_;
}

std::uint32_t FetchPlan::widen(Miss miss, std::size_t siblings) {
  guesses_.note_followed(miss, siblings * sizeof(ObjectId));
  return last_follow_bytes_ = std::min(4 * last_follow_bytes_, most_to_follow());
}

std::uint32_t FetchPlan::most_to_follow() const {
  return static_cast<std::uint32_t>(
      std::min<std::size_t>(most_follow_bytes, cache_.capacity() / 4));
}

void FetchPlan::note_hint(std::size_t bytes) {
  has_missed_ = true;
  last_follow_bytes_ = static_cast<std::uint32_t>(std::min<std::size_t>(bytes, most_to_follow()));
  saved_trips_ += last_follow_bytes_ / Guesses::bytes_for_a_trip;
}

void FetchPlan::note_saved_trip(Miss miss) {
  ++saved_trips_;
  guesses_.note_saved_trip(miss);
}

}  // namespace strake::client
