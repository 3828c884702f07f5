#include "store/space/import_pages.hpp"

#include "base/check.hpp"

namespace strake::storage {

Admission import_pages(std::span<const std::pair<PageId, Page>> pages, Contents& contents,
                       Space& space) {
  PageIndex& index = contents.index;
  const CommitNumber commit = contents.newest().commit();
  check(commit > 0, "imported pages belong to a commit");
  std::vector<Image> images;
  images.reserve(pages.size());
  Space::Demand demand;
  for (const auto& [id, page] : pages) {
    if (index.head(id).newest != 0) continue;
    const bool same_extent = !images.empty() && extent_of(images.back().id) == extent_of(id);
    demand.new_extents += same_extent || index.has_rows(extent_of(id)) ? 0 : 1;
    images.push_back({id, commit, page});
    const std::uint64_t size = PageFile::stored_size(images.back());
    if (size > Location::largest) return Admission::page_too_large;
    demand.pages += size;
  }
  {
    // Like a commit, it leaves the room that is kept for a full disk.
    const MutexLock lock(space.admitting);
    if (const Admission room = space.check(demand); room != Admission::granted) return room;
  }
  const auto list = [&](const Image& image, Location location) {
    index.import(image.id, {commit, location.bits()});
  };
  return as_admission(contents.file.write(Stream::cleaned, images, Slabs::reserve, list));
}

}  // namespace strake::storage
