#include "store/pages/packed_versions.hpp"

#include "base/check.hpp"

namespace strake::storage {

bool PackedVersions::has(PageId id) const {
  const auto [begin, end] = blocks_.equal_range(extent_of(id));
  return std::any_of(begin, end,
                     [&](const auto& block) { return block.second.taken[id % extent_pages]; });
}

void PackedVersions::put(PageId id, const Version& version) {
  const auto [begin, end] = blocks_.equal_range(extent_of(id));
  auto found = std::find_if(
      begin, end, [&](const auto& block) { return block.second.keeper == version.keeper; });
  if (found == end) found = blocks_.emplace(extent_of(id), Block{version.keeper});
  Block& block = found->second;
  check(!block.taken[id % extent_pages], "a snapshot sees one version of a page");
  block.taken.set(id % extent_pages);
  block.rows[id % extent_pages] = {version.commit, version.kept, version.location};
}

std::uint64_t PackedVersions::take(PageId id, Chain& chain) {
  std::uint64_t disk = 0;
  for (auto [next, end] = blocks_.equal_range(extent_of(id)); next != end; ++next) {
    Block& block = next->second;
    if (!block.taken[id % extent_pages]) continue;
    const Block::Row row = block.rows[id % extent_pages];
    Version version{
        .commit = row.commit, .location = row.location, .keeper = block.keeper, .kept = row.kept};
    disk += version.own_location().size();
    chain.put_back(std::move(version));
    block.taken.reset(id % extent_pages);
  }
  return disk;
}

void PackedVersions::tidy(PageId id) {
  for (auto [next, end] = blocks_.equal_range(extent_of(id)); next != end;) {
    next = next->second.taken.none() ? blocks_.erase(next) : std::next(next);
  }
}

}  // namespace strake::storage
