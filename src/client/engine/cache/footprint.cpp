#include "engine/cache/footprint.hpp"

#include <algorithm>

namespace strake::client {

std::vector<protocol::PageObjects> by_page(std::vector<ObjectId> ids) {
  if (!std::ranges::is_sorted(ids)) std::ranges::sort(ids);
  std::size_t count = 0;
  for (std::size_t i = 0; i < ids.size(); ++i) {
    if (i == 0 || page_of(ids[i]) != page_of(ids[i - 1])) ++count;
  }
  std::vector<protocol::PageObjects> pages;
  pages.reserve(count);
  for (const ObjectId id : ids) {
    if (pages.empty() || pages.back().page != page_of(id)) pages.push_back({page_of(id)});
    pages.back().objects.add(serial_of(id));
  }
  return pages;
}

}  // namespace strake::client
