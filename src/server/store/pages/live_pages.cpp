#include "store/pages/live_pages.hpp"

#include "base/probe.hpp"

namespace strake::storage {
namespace {

// Past this, one new image costs less than a long list would cost the page's readers.
constexpr std::size_t most_edits_revived = 14;

// As LivePage::count_edits().
std::optional<std::size_t> edits_of(const Version& version) {
  if (!version.changed.empty()) return version.changed.count();
  return LivePage::count_edits(version.change.redo.bytes());
}

}  // namespace

bool LivePages::revive(PageId id, Chain& chain, Version& image) {
  const std::span later(&image + 1, &chain.newest() + 1);
  if (later.size() > most_edits_revived) return false;
  for (const Version& version : later) {
    if (version.changed.empty()) warm(version.change.redo.bytes(), 64);
  }
  std::size_t edits = 0;
  for (const Version& version : later) {
    edits += edits_of(version).value_or(LivePage::long_list);
    if (edits > most_edits_revived) return false;
  }
  for (const Version& version : later) warm(version.change.redo.bytes(), 2048);
  auto page = LivePage::make(id, image.commit, image.cached->page(), chain.base().commit, edits);
  for (const Version& version : later) {
    page->apply(version.commit, version.change.redo.bytes());
    if (page->wanted_image()) return false;
  }
  image.cached->move_to(ImageCache::Tier::current);
  replace(chain, std::move(page), image.cached.get());
  chain.note_size(chain.newest().commit, chain.live.page->newest().size());
  list(chain);
  return true;
}

void LivePages::advance(Chain& chain) {
  const Version& version = chain.newest();
  const Bytes records = version.change.redo.bytes();
  const auto edits = edits_of(version);
  if (!edits) return drop(chain);
  if (!chain.live.page->has_room_for(*edits)) {
    if (!chain.live.page->was_read()) return drop(chain);
    probe<"live page outgrew its list">();
    replace(chain, chain.live.page->with_room_for(*edits), chain.live.image);
  }
  LivePage& page = *chain.live.page;
  const std::size_t memory = page.memory_bytes();
  page.apply(version.commit, records);
  page.touch();  // The cleaner will want its image.
  if (page.memory_bytes() != memory) chain.live.image->lend_to(&page);
  chain.note_size(version.commit, page.newest().size());
}

void LivePages::rebase(Chain& chain, Version& image) {
  const LivePage* page = chain.live.page.get();
  if (page == nullptr || image.commit <= page->image_commit()) return;
  if (!page->was_read() || !image.cached) return drop(chain);
  probe<"live page given a later image">();
  replace(chain, page->with_image(image.commit, image.cached->page(), chain.base().commit),
          image.cached.get());
}

void LivePages::drop(Chain& chain) {
  if (chain.live.page) replace(chain, nullptr, nullptr);
}

void LivePages::replace(Chain& chain, LivePage::Owned successor, ImageCache::Entry* image) {
  auto [former, former_image] = std::exchange(chain.live, {std::move(successor), image});
  const bool same_image = former_image == image;
  if (former && !same_image) former_image->lend_to(nullptr);
  if (image != nullptr) image->lend_to(chain.live.page.get());
  if (!former) return;
  table_.replace(*former, chain.live.page.get());
  const std::uint64_t bytes =
      former->memory_bytes() + (same_image ? 0 : allocated_size(former->image().size()));
  reclaimer_.retire(std::move(former), bytes);
}

}  // namespace strake::storage
