#include "core/space_map.hpp"

#include <algorithm>
#include <limits>

namespace strake::core {
namespace {

constexpr std::uint32_t serials_per_grant = 256;
constexpr std::size_t most_extents = std::numeric_limits<PageId>::max() / extent_pages;

}  // namespace

SpaceMap::SpaceMap(std::vector<Extent> extents) : extents_(std::move(extents)) {
  for (ExtentIndex index = 0; index < extents_.size(); ++index) {
    files_[extents_[index].file].push_back(index);
  }
}

std::vector<PageRun> SpaceMap::pages_of(FileId file) const {
  std::vector<PageRun> runs;
  for (const ExtentIndex index : files_.at(file)) {
    const PageId first = index * extent_pages;
    if (runs.empty() || runs.back().first + runs.back().count != first) runs.push_back({first, 0});
    runs.back().count += extents_[index].pages;
  }
  return runs;
}

bool SpaceMap::issued(const PageRedo& redo) const {
  return strake::issued(extents_, object_id(redo.page, redo.objects.ranges().back().last));
}

std::optional<PageRun> SpaceMap::take_pages(std::optional<FileId> file, std::uint32_t count) {
  if (!file || extents_[files_.at(*file).back()].pages == extent_pages) {
    if (extents_.size() == most_extents) return std::nullopt;
    const auto fresh = static_cast<ExtentIndex>(extents_.size());
    file = file.value_or(FileId{fresh});
    extents_.push_back({.file = *file});
    files_[*file].push_back(fresh);
  }
  const ExtentIndex index = files_.at(*file).back();
  Extent& extent = extents_[index];
  const PageRun run{index * extent_pages + extent.pages,
                    std::clamp(count, 1U, extent_pages - extent.pages)};
  extent.pages += run.count;
  return run;
}

protocol::Serials SpaceMap::take_serials(ExtentIndex index) {
  Extent& extent = extents_[index];
  const Serial first = extent.next_serial;
  const auto count = std::min(serials_per_grant, std::numeric_limits<Serial>::max() - first);
  extent.next_serial += count;
  return {extent.file, first, count};
}

}  // namespace strake::core
