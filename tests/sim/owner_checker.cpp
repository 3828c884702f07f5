#include "sim/owner_checker.hpp"

#include <fmt/format.h>

#include "store/state/page_owners.hpp"

namespace strake::sim {

std::optional<std::string> check_owners(const Store& store) {
  for (ExtentIndex index = 0; const Extent& extent : store.recovered_extents()) {
    const PageId first = index * extent_pages;
    const PageId fixed = index++ < system_files ? system_pages : 0;
    for (PageId page = first + fixed; is_system(extent.file) && page < first + extent.pages;
         ++page) {
      if (store.head(page) != 0 && !store.owners().owner_of(page).is_known()) {
        return fmt::format("page {}, of commit {}, has lost its owner", page, store.head(page));
      }
    }
  }
  return std::nullopt;
}

}  // namespace strake::sim
