#include "store/replica/page_rescue.hpp"

namespace strake::storage {
namespace {

// It goes round from the last of each kind that was added.
void add_damaged(const PageIndex& index, std::vector<PageVersion>& versions, std::size_t most,
                 PageId& last, PageVersion& last_kept) {
  for (std::set<PageId> listed; versions.size() < most;) {
    const auto page = index.damage().next_after(last);
    if (!page || !listed.insert(*page).second) break;
    last = *page;
    versions.push_back({*page, index.head(*page).newest});
  }
  for (std::set<PageVersion> listed; versions.size() < most;) {
    const auto kept = index.damage().next_kept_after(last_kept);
    if (!kept || !listed.insert(*kept).second) break;
    last_kept = versions.emplace_back(*kept);
  }
}

}  // namespace

PageRescue::PageRescue(const StoreParts& parts) : parts_(parts) {
  parts.contents.builder.rescue_with([this](const PageVersion& version) {
    if (!awaited_.has_listener()) return PageCopy{version};
    return awaited_.await(version).value_or(PageCopy{version, PageCopy::Result::not_yet});
  });
}

std::vector<PageVersion> PageRescue::wanted(std::size_t most, bool only_awaited) {
  std::vector<PageVersion> versions = awaited_.wanted(most);
  if (!only_awaited)
    add_damaged(parts_.contents.index, versions, most, last_listed_, last_kept_listed_);
  return versions;
}

std::vector<PageVersion> PageRescue::damaged() const {
  const PageIndex& index = parts_.contents.index;
  std::vector<PageVersion> versions;
  PageId page = 0;
  PageVersion kept;
  add_damaged(index, versions, std::numeric_limits<std::size_t>::max(), page, kept);
  return versions;
}

bool PageRescue::is_cached(PageId page) const {
  PageIndex& index = parts_.contents.index;
  return index.head(page).newest != 0 && index.in_memory(page);
}

PageCopy PageRescue::read(const PageVersion& version) const {
  using Result = PageCopy::Result;
  Contents& contents = parts_.contents;
  if (version.aside) return contents.builder.copy_aside(version);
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
    if (!copy.version.aside) index.remember(images.front());
    // Unless it is written, the page stays damaged here, and is asked for again.
    try {
      std::optional<Location> aside;
      std::ignore = parts_.contents.file.write(
          Stream::cleaned, images, Slabs::least_reserve,
          [&](const Image& image, Location location) {
            if (copy.version.aside) {
              aside = location;
            } else {
              std::ignore = index.place(image, location, true, index.damage().mends(), {});
            }
          });
      if (aside) mend_aside(copy.version, *aside);
    } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): nothing names that place.
    }
  }
  awaited_.give(copy.version, copy);
}

// A checkpoint lists what is set aside after it has forced the page file, so the image is forced
// here.
void PageRescue::mend_aside(const PageVersion& version, Location whole) {
  Contents& contents = parts_.contents;
  try {
    contents.file.force_apart();
  } catch (const DiskError&) {
    return contents.file.slabs().release(whole);
  }
  contents.index.aside().mend(version, whole);
  contents.index.damage().count_mend();
}

}  // namespace strake::storage
