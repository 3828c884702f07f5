#include <map>

#include "core/requests/requests.hpp"

namespace strake::core {
namespace {

constexpr std::size_t extents_per_request = 1024;
// A reply ends with the extent in which it has had to read so many pages.
constexpr std::size_t reads_per_request = 1024;

// The store knows the size of each page, unless the page has changed since it was last built.
std::size_t bytes_of_page(Store& store, PageId page, std::size_t& reads) {
  if (store.head(page) == 0) return 0;
  if (const auto known = store.page_size(page)) return *known;
  if (store.is_damaged(page)) return 0;
  ++reads;
  const Page image = store.read(page, store.newest(), /*bulk=*/true);
  return image.count() > 0 ? image.size() : 0;
}

// `next` follows the extents, if anything does.
protocol::Sizes add_up(Store& store, ExtentIndex first, std::span<const Extent> extents,
                       std::optional<ExtentIndex> next) {
  std::map<Resource, protocol::Size> sums;
  std::size_t reads = 0;
  for (PageId begin = first * extent_pages; const Extent& extent : extents) {
    if (reads >= reads_per_request) {
      next = extent_of(begin);
      break;
    }
    for (PageId page = begin; page - begin < extent.pages; ++page) {
      const std::size_t bytes = bytes_of_page(store, page, reads);
      if (bytes == 0) continue;
      const Owner owner = store.owners().owner_of(store.owners().deciding_page(page));
      // What an earlier format left to nobody is the chunks of its unfinished uploads.
      const Resource resource = owner.kind() == Owner::Kind::nobody
                                    ? Resource{Resource::Kind::upload}
                                    : store.owners().resource_of(page);
      protocol::Size& sum = sums[resource];
      sum.resource = resource;
      ++sum.pages;
      sum.bytes += bytes;
      if (extent.file == chunk_file) sum.chunk_bytes += bytes;
    }
    begin += extent_pages;
  }
  std::vector<protocol::Size> all;
  all.reserve(sums.size());
  for (const auto& [resource, sum] : sums) all.push_back(sum);
  return {std::move(all), next};
}

}  // namespace

void answer(const Exchange& exchange, protocol::AskSizes ask) {
  const SpaceMap& space = exchange.core.space;
  std::vector<Extent> extents;
  ExtentIndex end = ask.first;
  for (; space.exists(end) && extents.size() < extents_per_request; ++end) {
    extents.push_back(space[end]);
  }
  const auto next = space.exists(end) ? std::optional(end) : std::nullopt;
  const std::size_t weight = extents.capacity() * sizeof(Extent);
  exchange.core.sessions.reply_in_bulk(
      exchange.requester,
      [ask, next, extents = std::move(extents)](Store& store, HostServices* /*unused*/) {
        return add_up(store, ask.first, extents, next);
      },
      weight);
}

}  // namespace strake::core
