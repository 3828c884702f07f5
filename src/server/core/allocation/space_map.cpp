#include "core/allocation/space_map.hpp"

#include <algorithm>
#include <limits>

namespace strake::core {
namespace {

constexpr std::uint32_t serials_per_grant = 256;
constexpr std::size_t most_extents = std::numeric_limits<PageId>::max() / extent_pages;

Serial serials_left(const Extent& extent) {
  return std::numeric_limits<Serial>::max() - extent.next_serial;
}

Serial take_block(Extent& extent) {
  const Serial first = (extent.next_serial + fresh_serials - 1) / fresh_serials * fresh_serials;
  extent.next_serial = first + fresh_serials;
  return first;
}

}  // namespace

SpaceMap::SpaceMap(std::vector<Extent> extents)
    : extents_(std::move(extents)),
      page_limit_(static_cast<PageId>(extents_.size() * extent_pages)) {
  for (ExtentIndex index = 0; index < extents_.size(); ++index) {
    files_[extents_[index].file].push_back(index);
  }
}

bool SpaceMap::issued(const PageRedo& redo) const {
  return strake::issued(extents_, object_id(redo.page, redo.objects.ranges().back().last));
}

void SpaceMap::follow(ExtentIndex index, const Extent& extent) {
  if (!exists(index)) add_extent(extent.file);
  extents_.at(index) = extent;
}

FileId SpaceMap::add_extent(std::optional<FileId> file) {
  const auto index = static_cast<ExtentIndex>(extents_.size());
  const Serial origin = id_origin(extents_);
  if (!file) {
    std::uint32_t number = is_drawn(origin) ? origin + index : index;
    while (exists(FileId{number})) ++number;  // An earlier history drew it.
    file = FileId{number};
  }
  extents_.push_back({*file, 0, is_drawn(origin) ? origin : first_shared_serial});
  files_[*file].push_back(index);
  page_limit_ += extent_pages;
  return *file;
}

std::optional<protocol::FreshPages> SpaceMap::take_pages(std::optional<FileId> file,
                                                         std::uint32_t count) {
  const Serial origin = id_origin(extents_);
  // A discarded history may have had these pages, with the serials from zero on.
  const bool takes_serials = is_drawn(origin) && !(file && is_system(*file));
  const auto is_spent = [&](const Extent& extent) {
    return extent.pages == extent_pages ||
           (takes_serials && serials_left(extent) < 2 * fresh_serials);
  };
  if (!file || is_spent(extents_[files_.at(*file).back()])) {
    if (extents_.size() == most_extents) return std::nullopt;
    file = add_extent(file);
  }
  const ExtentIndex index = files_.at(*file).back();
  Extent& extent = extents_[index];
  const PageRun run{index * extent_pages + extent.pages,
                    std::clamp(count, 1U, extent_pages - extent.pages)};
  extent.pages += run.count;
  return protocol::FreshPages{.file = *file,
                              .run = run,
                              .first_serial = takes_serials ? take_block(extent) : 0,
                              .id_origin = origin};
}

std::optional<Serial> SpaceMap::take_serials_to_refill(ExtentIndex index) {
  if (serials_left(extents_[index]) < std::numeric_limits<Serial>::max() / 4) return std::nullopt;
  return take_block(extents_[index]);
}

protocol::Serials SpaceMap::take_serials(ExtentIndex index) {
  Extent& extent = extents_[index];
  const Serial first = extent.next_serial;
  const auto count = is_system(extent.file) ? 0 : std::min(serials_per_grant, serials_left(extent));
  extent.next_serial += count;
  return {extent.file, first, count};
}

}  // namespace strake::core
