#include "serving/gather.hpp"

#include "base/containers.hpp"
#include "model/limits.hpp"
#include "serving/follow.hpp"
#include "serving/seek.hpp"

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
  const Page* image = nullptr;
};
using Items = SmallVector<Item, 32>;

// Gives each reply its version, and lists those whose client may lack something.
void list_outdated(PageSource& source, std::span<const PageRequest> requests,
                   std::vector<PageReply>& replies, bool upkeep, Items& items) {
  replies.reserve(requests.size());
  for (const PageRequest& request : requests) {
    PageReply& reply = replies.emplace_back();
    reply.page = request.page;
    reply.version = source.version(request.page);
    if (const auto& base = request.base) {
      reply.changed.emplace();
      const bool complete =
          request.part ? base->known.contains(request.objects) : base->known.is_all();
      if (complete && reply.version <= base->current_at) continue;
    }
    source.warm_image(request.page);
    items.push_back({request, reply, upkeep});
  }
}

// Works out what the client lacks, as far as that can be told without the page.
void assess(PageSource& source, Item& item) {
  const PageRequest& request = item.request;
  if (const auto& base = request.base) {
    if (item.reply.version > base->current_at) {
      item.reply.changed = source.changed_since(request.page, base->current_at);
    }
    item.held = base->known.without(*item.reply.changed);
  }
  item.to_send = (request.part ? request.objects : ObjectSet::all()).without(item.held);
}

// Starts loading the objects. A client that will have three quarters of them is given the rest.
void choose_objects(Item& item) {
  const Page& image = *item.image;
  if (!image.whole()) item.to_send = ObjectSet::all();
  if (item.to_send.is_all()) return warm(image.encoded().bytes());
  std::size_t count = 0;
  image.for_each_in(item.to_send, [&](const Object& object) {
    warm(object.bytes, 256);
    ++count;
  });
  if (item.request.part && 4 * (count + image.count_in(item.held)) >= 3 * image.count()) {
    item.to_send = ObjectSet::all().without(item.held);
  }
}

// Says whether it could, without waiting for the disk unless it may.
bool find_images(PageSource& source, Items& items) {
  std::vector<PageId> on_disk;
  for (Item& item : items) {
    assess(source, item);
    if (item.to_send.empty()) continue;
    item.image = source.find(item.request.page);
    if (item.image != nullptr) {
      choose_objects(item);
    } else if (!item.upkeep) {
      if (!source.may_wait()) return false;
      on_disk.push_back(item.request.page);
    }
  }
  if (on_disk.empty()) return true;
  const std::vector<const Page*> read = source.read(on_disk);
  for (auto next = read.begin(); Item & item : items) {
    if (item.to_send.empty() || item.image != nullptr || item.upkeep) continue;
    item.image = *next++;
    choose_objects(item);
  }
  return true;
}

void fill(Items& items) {
  std::size_t upkeep_bytes = 0;
  for (auto& [request, reply, upkeep, held, to_send, image] : items) {
    if (image == nullptr || (upkeep && (upkeep_bytes > most_upkeep_bytes || !image->whole()))) {
      continue;
    }
    reply.size = static_cast<std::uint32_t>(image->size());
    reply.content = to_send.is_all() ? *image : image->select(to_send);
    reply.covers = std::move(to_send);
    if (upkeep) upkeep_bytes += reply.content.size();
  }
}

// Says whether it could, without waiting for the disk unless it may.
bool add_extras(PageSource& source, const protocol::Fetch& fetch, protocol::Pages& pages) {
  if (fetch.reach_bytes > 0) {
    Extras extras(source, fetch, pages, Extras::OnDisk::needed);
    if (fetch.chunks) add_chunks(extras);
    pages.cut_short = !follow_leads(extras);
    if (!fetch.seeks.empty()) seek(extras);
    if (extras.gave_up()) return false;
    pages.reached = extras.replies();
  }
  if (fetch.follow_bytes > 0) {
    // A client that names siblings would otherwise wait for the disk once for each of them.
    Extras guesses(source, fetch, pages,
                   fetch.siblings.empty() ? Extras::OnDisk::skipped : Extras::OnDisk::needed);
    guess(guesses);
    if (guesses.gave_up()) return false;
    pages.followed = guesses.replies();
  }
  return true;
}

// Each step is taken for every page before the next, so that their memory misses overlap.
std::optional<protocol::Pages> gather(Store& store, const coherence::Gathering& gathering,
                                      PageId page_limit, bool may_wait) {
  const auto& [fetch, state] = gathering;
  PageSource source(store, state, fetch.bulk, may_wait);
  for (const auto* requests : {&fetch.pages, &fetch.upkeep}) {
    for (const PageRequest& request : *requests) source.warm(request.page);
  }
  protocol::Pages pages{.page_limit = page_limit};
  Items items;
  list_outdated(source, fetch.pages, pages.pages, false, items);
  list_outdated(source, fetch.upkeep, pages.upkeep, true, items);
  if (!find_images(source, items)) return std::nullopt;
  fill(items);
  if (!add_extras(source, fetch, pages)) return std::nullopt;
  return pages;
}

}  // namespace

protocol::Pages gather(Store& store, const coherence::Gathering& gathering, PageId page_limit) {
  return *gather(store, gathering, page_limit, true);
}

std::optional<protocol::Pages> try_gather(Store& store, const coherence::Gathering& gathering,
                                          PageId page_limit) {
  return gather(store, gathering, page_limit, false);
}

}  // namespace strake::serving
