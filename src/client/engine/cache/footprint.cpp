#include "engine/cache/footprint.hpp"

#include <algorithm>

namespace strake::client {

std::vector<protocol::PageObjects> by_page(std::vector<ObjectId> ids) {
  std::ranges::sort(ids);
  std::vector<protocol::PageObjects> pages;
  for (const ObjectId id : ids) {
    if (pages.empty() || pages.back().page != page_of(id)) pages.push_back({page_of(id)});
    pages.back().objects.add(serial_of(id));
  }
  return pages;
}

}  // namespace strake::client
