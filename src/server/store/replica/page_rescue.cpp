#include "store/replica/page_rescue.hpp"

namespace strake::storage {

PageRescue::PageRescue(const ReplicaParts& parts) : parts_(parts) {
  parts.contents.builder.rescue_with([this](const PageVersion& version) {
    if (!awaited_.has_listener()) return PageCopy{version};
    return awaited_.await(version).value_or(PageCopy{version, PageCopy::Result::not_yet});
  });
}

std::vector<PageVersion> PageRescue::wanted(std::size_t most, bool only_awaited) {
  std::vector<PageVersion> versions = awaited_.wanted(most);
  PageIndex& index = parts_.contents.index;
  for (std::set<PageId> listed; !only_awaited && versions.size() < most;) {
    const auto page = index.damage().next_after(last_listed_);
    if (!page || !listed.insert(*page).second) break;
    last_listed_ = *page;
    versions.push_back({*page, index.head(*page).newest});
  }
  for (std::set<PageVersion> listed; !only_awaited && versions.size() < most;) {
    const auto kept = index.damage().next_kept_after(last_kept_listed_);
    if (!kept || !listed.insert(*kept).second) break;
    last_kept_listed_ = versions.emplace_back(*kept);
  }
  return versions;
}

bool PageRescue::is_cached(PageId page) const {
  PageIndex& index = parts_.contents.index;
  return index.head(page).newest != 0 && index.in_memory(page);
}

PageCopy PageRescue::read(const PageVersion& version) const {
  using Result = PageCopy::Result;
  Contents& contents = parts_.contents;
  if (version.commit > contents.newest().commit()) return {version, Result::not_yet};
  auto recipe = contents.index.recipe(version.page, version.commit, Use::no);
  if (!recipe || recipe->commit != version.commit) return {version, Result::replaced};
  const std::vector<Image> images = contents.builder.build({std::move(*recipe)});
  if (images.empty()) return {version, Result::replaced};
  if (!images.front().page.whole()) return {version, Result::damaged};
  return {version, Result::whole, images.front().page};
}

void PageRescue::take(const PageCopy& copy) {
  if (copy.result == PageCopy::Result::whole && copy.page.whole()) {
    PageIndex& index = parts_.contents.index;
    const std::array images{Image{copy.version.page, copy.version.commit, copy.page}};
    index.remember(images.front());
    // Without room the page stays listed as damaged, and is asked for again.
    std::ignore = parts_.contents.file.write(
        Stream::cleaned, images, Slabs::least_reserve, [&](const Image& image, Location location) {
          std::ignore = index.place(image, location, true, index.damage().mends(), {});
        });
  }
  awaited_.give(copy.version, copy);
}

}  // namespace strake::storage
