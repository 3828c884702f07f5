#pragma once
#include <cstdint>
#include <span>

#include <strake/ids.hpp>

// Where objects live. An object id is (page, serial), so reading needs no directory.
namespace strake {

using PageId = std::uint32_t;
using Serial = std::uint32_t;

constexpr ObjectId object_id(PageId page, Serial serial) {
  return ObjectId{std::uint64_t{page} << 32 | serial};
}
constexpr PageId page_of(ObjectId id) {
  return static_cast<PageId>(static_cast<std::uint64_t>(id) >> 32);
}
constexpr Serial serial_of(ObjectId id) { return static_cast<Serial>(id); }

struct PageRun {
  PageId first = 0;
  std::uint32_t count = 0;
};

// Page numbers are dealt to files by the extent. A file's id is the index of its first extent.
using ExtentIndex = std::uint32_t;
inline constexpr std::uint32_t extent_pages = 256;
constexpr ExtentIndex extent_of(PageId page) { return page / extent_pages; }

// Serials below this belong to the session that was given the page when it was fresh.
inline constexpr Serial first_shared_serial = 1024;

// What has been handed out of an extent. Both counts only grow, so no id is given twice.
struct Extent {
  FileId file{};
  std::uint32_t pages = 0;
  Serial next_serial = first_shared_serial;
  bool operator==(const Extent&) const = default;
};

// Extents 0 and 1 begin the library's own files. Their first `system_pages` exist from the
// start, empty, so that roots have fixed addresses. Any serial may be used on a tree page.
inline constexpr FileId tree_file{0};
inline constexpr FileId chunk_file{1};
// A page of chunk_file holds one object. A chunk has a serial that no tree node has.
inline constexpr Serial chunk_serial = 2;
inline constexpr std::uint32_t system_files = 2;
inline constexpr std::uint32_t system_pages = 16;

// Whether the id has been handed out, by the extents in order of index.
constexpr bool issued(std::span<const Extent> extents, ObjectId id) {
  if (extent_of(page_of(id)) >= extents.size()) return false;
  const Extent& extent = extents[extent_of(page_of(id))];
  return page_of(id) % extent_pages < extent.pages &&
         (extent.file == tree_file || serial_of(id) < extent.next_serial);
}

}  // namespace strake
