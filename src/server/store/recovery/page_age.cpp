#include "store/recovery/page_age.hpp"

namespace strake::storage {
namespace {

std::vector<ImageAddress> last_of_each_slab(Contents& contents) {
  std::vector<ImageAddress> last;
  for (const ExtentIndex extent : contents.index.written_extents()) {
    for (PageId page = 0; page < extent_pages; ++page) {
      const ImageAddress image = contents.index.base_address(extent * extent_pages + page);
      if (image.location.size() == 0 || contents.index.damage().has(image.id)) continue;
      const std::size_t slab = image.location.offset() / contents.file.slabs().slab_bytes();
      last.resize(std::max(last.size(), slab + 1));
      if (image.location.end() > last[slab].location.end()) last[slab] = image;
    }
  }
  std::erase_if(last, [](const ImageAddress& image) { return image.location.size() == 0; });
  return last;
}

}  // namespace

bool pages_are_old(Contents& contents) {
  const std::vector<ImageAddress> images = last_of_each_slab(contents);
  for (std::span rest(images); !rest.empty();) {
    const auto some = rest.first(std::min(rest.size(), File::reads_at_once));
    const auto pages = contents.file.read(some, Retry::yes);
    for (std::size_t i = 0; i < some.size(); ++i) {
      if (pages[i]) continue;
      if (contents.file.predates(some[i])) return true;
      if (!contents.builder.check_images({&some[i].id, 1})) return false;  // The disk is out.
    }
    rest = rest.subspan(some.size());
  }
  return false;
}

}  // namespace strake::storage
