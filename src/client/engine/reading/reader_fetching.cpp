// How a Reader gets from the server what neither the transaction nor the cache has.
#include <algorithm>
#include <bit>

#include <strake/errors.hpp>

#include "base/probe.hpp"
#include "engine/reading/reader.hpp"
#include "model/limits.hpp"
#include "model/remnant.hpp"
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
                       .glance = glance,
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
      const auto is_kept = [](const auto& page) { return page.keep != protocol::Keep::no; };
      fetch.keep_followed =
          footprint_.locking || (!options.glance && std::ranges::any_of(fetch.pages, is_kept));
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
  if (Remnant::is_denial(part.image)) return;  // The server has locked nothing.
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
  options.chunks =
      wishes_.chunks &&
      std::ranges::none_of(wanted, [&](const auto& request) STRAKE_REQUIRES(client_mutex) {
        return has_chunks_for(client_.cache_, request);
      });
  options.keep = true;
  auto fetched = fetch(lock, wanted, options);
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

}  // namespace strake::client
