#include "store/pages/shelves.hpp"

#include "base/check.hpp"

namespace strake::storage {

bool Shelves::has(PageId id) const {
  const auto [begin, end] = shelves_.equal_range(extent_of(id));
  return std::any_of(begin, end,
                     [&](const auto& shelf) { return shelf.second.taken[id % extent_pages]; });
}

void Shelves::put(PageId id, const Version& version) {
  const auto [begin, end] = shelves_.equal_range(extent_of(id));
  auto found = std::find_if(
      begin, end, [&](const auto& shelf) { return shelf.second.keeper == version.keeper; });
  if (found == end) found = shelves_.emplace(extent_of(id), Shelf{version.keeper});
  Shelf& shelf = found->second;
  check(!shelf.taken[id % extent_pages], "a snapshot sees one version of a page");
  shelf.taken.set(id % extent_pages);
  shelf.rows[id % extent_pages] = {version.commit, version.kept, version.location};
}

std::uint64_t Shelves::take(PageId id, Chain& chain) {
  std::uint64_t disk = 0;
  for (auto [next, end] = shelves_.equal_range(extent_of(id)); next != end; ++next) {
    Shelf& shelf = next->second;
    if (!shelf.taken[id % extent_pages]) continue;
    const Shelf::Row row = shelf.rows[id % extent_pages];
    Version version{
        .commit = row.commit, .location = row.location, .keeper = shelf.keeper, .kept = row.kept};
    disk += version.own_location().size();
    chain.put_back(std::move(version));
    shelf.taken.reset(id % extent_pages);
  }
  return disk;
}

void Shelves::tidy(PageId id) {
  for (auto [next, end] = shelves_.equal_range(extent_of(id)); next != end;) {
    next = next->second.taken.none() ? shelves_.erase(next) : std::next(next);
  }
}

}  // namespace strake::storage
