#include "serving/gather.hpp"

#include "base/containers.hpp"
#include "model/limits.hpp"
#include "serving/descent.hpp"
#include "serving/follow.hpp"
#include "serving/seek.hpp"
#include "store/warmer.hpp"

namespace strake::serving {
namespace {

using protocol::PageReply;
using protocol::PageRequest;

constexpr std::size_t most_upkeep_bytes = 256 * limits::kib;

// One page that a fetch names.
struct Item {
  const PageRequest& request;
  PageReply& reply;
  bool upkeep = false;  // Which is done only as far as it is cheap.
  ObjectSet held;       // What the client has, and is still right.
  ObjectSet to_send;
  std::optional<PageView> image;
  PartMaker::Choice choice;
};
using Items = SmallVector<Item, 32>;

// Gives each reply its version, and lists those whose client may lack something.
void list_outdated(PageSource& source, const coherence::Gathering& gathering, bool upkeep,
                   std::vector<PageReply>& replies, Items& items) {
  const auto& requests = upkeep ? gathering.fetch.upkeep : gathering.fetch.pages;
  if (requests.empty()) return;
  source.warm(requests, [](const PageRequest& request) { return request.page; });
  replies.reserve(requests.size());
  for (const PageRequest& request : requests) {
    PageReply& reply = replies.emplace_back();
    reply.page = request.page;
    if (source.forbids(request.page) ||
        std::ranges::binary_search(gathering.denied, request.page)) {
      reply.covers = ObjectSet::all();
      reply.content = source.denial_of(request.page, /*explained=*/!upkeep);
      continue;
    }
    reply.version = source.version(request.page);
    if (const auto& base = request.base) {
      reply.changed.emplace();
      const bool complete =
          request.part ? base->known.contains(request.objects) : base->known.is_all();
      if (complete && reply.version <= base->current_at) continue;
    }
    items.push_back({request, reply, upkeep});
  }
}

// Works out what the client lacks, as far as that can be told without the page.
void assess(PageSource& source, bool bulk, Item& item) {
  const PageRequest& request = item.request;
  if (const auto& base = request.base) {
    if (item.reply.version > base->current_at) {
      // A bulk reader has not kept its copy at hand.
      item.reply.changed =
          bulk ? ObjectSet::all() : source.changed_since(request.page, base->current_at);
    }
    item.held = base->known.without(*item.reply.changed);
  }
  item.to_send = (request.part ? request.objects : ObjectSet::all()).without(item.held);
}

// Starts the memory misses of choose_objects().
void warm_objects(const Item& item, Warmer& warmer) {
  constexpr std::size_t most_ranges = 8;
  const auto& ranges = item.to_send.ranges();
  for (const auto [first, last] : std::span(ranges.data(), std::min(ranges.size(), most_ranges))) {
    for (const Bytes place : item.image->likely_places(first)) warmer.add(place);
  }
}

// The bytes that a reply still has for named pages, and for upkeep. The last page may overdraw.
class Room {
 public:
  [[nodiscard]] bool is_left_for(const Item& item) const {
    return (item.upkeep ? upkeep_ : named_) > 0;
  }
  void take(const Item& item, std::size_t bytes) {
    std::size_t& left = item.upkeep ? upkeep_ : named_;
    left -= std::min(left, bytes);
  }

 private:
  std::size_t named_ = limits::reply_bytes;
  std::size_t upkeep_ = most_upkeep_bytes;
};

// A transaction that will have three quarters of a page's objects gets the rest. A page that is
// sure to find no room loses its image.
void choose_objects(PartMaker& parts, Room& room, Item& item) {
  if (!room.is_left_for(item)) return item.image.reset();
  const PageView& image = *item.image;
  if (!image.whole()) item.to_send = ObjectSet::all();
  item.choice = parts.choose(image, item.to_send);
  const auto is_most = [&](std::uint64_t held) {
    return 4 * (item.choice.count + held) >= 3 * image.count();
  };
  // The first test of the count spares a walk over the page's slots.
  if (item.request.part && !item.upkeep && !item.to_send.is_all() && is_most(count_of(item.held)) &&
      is_most(image.count_in(item.held))) {
    item.to_send = ObjectSet::all().without(item.held);
    parts.forget(item.choice);
    item.choice = parts.choose(image, item.to_send);
  }
  parts.warm(item.choice);
  room.take(item, item.choice.bytes);
}

bool may_look_up(PageSource& source, const Room& room, const Item& item) {
  return !item.to_send.empty() && room.is_left_for(item) &&
         source.kept_bytes() < PageSource::most_image_bytes && source.has_room();
}

// Says whether it could, without waiting for the disk unless it may. It passes over the pages that
// are sure to find no room, but for a few that it has looked up ahead.
bool find_images(PageSource& source, PartMaker& parts, bool bulk, Items& items) {
  constexpr std::size_t ahead = 16;
  Room room;
  SmallVector<Item*, 8> waiting;
  std::vector<PageId> on_disk;
  for (std::span rest(items.data(), items.size()); !rest.empty();) {
    const std::span some = rest.first(std::min(rest.size(), ahead));
    rest = rest.subspan(some.size());
    Warmer warmer;
    for (Item& item : some) {
      assess(source, bulk, item);
      if (!may_look_up(source, room, item)) continue;
      item.image = source.find(item.request.page);
      if (item.image) {
        warm_objects(item, warmer);
      } else if (!item.upkeep) {
        if (!source.may_wait()) return false;
        waiting.push_back(&item);
        on_disk.push_back(item.request.page);
      }
    }
    warmer.start();
    for (Item& item : some) {
      if (item.image) choose_objects(parts, room, item);
    }
  }
  if (on_disk.empty()) return true;
  room = {};  // These may come before those that have taken it.
  for (auto next = waiting.begin();
       const PageView& image : source.read(source.first_batch(on_disk))) {
    Item& item = **next++;
    item.image = image;
    choose_objects(parts, room, item);
  }
  return true;
}

// Says whether there was room for all the named pages.
bool fill(PartMaker& parts, Items& items) {
  Room room;
  bool all = true;
  for (Item& item : items) {
    auto& [request, reply, upkeep, held, to_send, image, choice] = item;
    if (to_send.empty()) continue;
    if (image && room.is_left_for(item)) {
      reply.size = static_cast<std::uint32_t>(image->size());
      reply.content = parts.make(choice);
      reply.covers = std::move(to_send);
      room.take(item, reply.content.size());
    } else if (!upkeep) {
      reply = {.page = request.page, .standing = protocol::Standing::withheld};
      all = false;
    }
  }
  return all;
}

bool reaches_further(const protocol::Fetch& fetch, const protocol::Pages& pages) {
  const auto has_stubs = [](const PageReply& reply) { return reply.content.has_stubs(); };
  return fetch.reach_bytes > 0 && (!fetch.leads.empty() || !fetch.seeks.empty() ||
                                   (fetch.chunks && std::ranges::any_of(pages.pages, has_stubs)));
}

// Says whether it could, without waiting for the disk unless it may.
bool add_extras(PageSource& source, PartMaker& parts, const protocol::Fetch& fetch, bool may_guess,
                protocol::Pages& pages) {
  if (reaches_further(fetch, pages)) {
    Extras extras(source, fetch, pages, Extras::OnDisk::needed);
    if (fetch.chunks) add_chunks(extras);
    pages.cut_short = !follow_leads(extras);
    if (!fetch.seeks.empty()) seek(extras);
    if (extras.gave_up()) return false;
    pages.reached = extras.replies(parts);
  }
  if (may_guess && fetch.follow_bytes > 0) {
    // A client that names siblings would otherwise wait for the disk once for each of them.
    Extras guesses(source, fetch, pages,
                   fetch.siblings.empty() ? Extras::OnDisk::skipped : Extras::OnDisk::needed);
    guess(guesses);
    if (guesses.gave_up()) return false;
    pages.followed = guesses.replies(parts);
  }
  return true;
}

// Each step is taken for every page before the next, so that their memory misses overlap.
std::optional<protocol::Pages> gather(Store& store, const coherence::Gathering& gathering,
                                      PageId page_limit, ImageRoom& room, DiskAccess* disk,
                                      PartMaker& parts) {
  const protocol::Fetch& fetch = gathering.fetch;
  PageSource source(store, gathering.rights.get(), gathering.state, fetch.bulk, disk, &room);
  protocol::Pages pages{.page_limit = page_limit};
  Items items;
  list_outdated(source, gathering, /*upkeep=*/false, pages.pages, items);
  list_outdated(source, gathering, /*upkeep=*/true, pages.upkeep, items);
  if (!find_images(source, parts, fetch.bulk, items)) return std::nullopt;
  const bool all_fitted = fill(parts, items);
  if (!add_extras(source, parts, fetch, /*may_guess=*/all_fitted, pages)) return std::nullopt;
  if (fetch.descent && !fetch.aims_at_leaf()) pages.excerpt = excerpt_for(source, *fetch.descent);
  source.require_unexpired();
  return pages;
}

}  // namespace

protocol::Pages gather(Store& store, const coherence::Gathering& gathering, PageId page_limit,
                       ImageRoom& room, DiskAccess& disk) {
  PartMaker parts;
  return *gather(store, gathering, page_limit, room, &disk, parts);
}

std::optional<protocol::Pages> try_gather(Store& store, const coherence::Gathering& gathering,
                                          PageId page_limit, ImageRoom& room,
                                          PartMaker::Memory& memory) {
  PartMaker parts(memory);
  return gather(store, gathering, page_limit, room, nullptr, parts);
}

}  // namespace strake::serving
