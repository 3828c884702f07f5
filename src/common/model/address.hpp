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

// Page numbers are dealt to files by the extent.
using ExtentIndex = std::uint32_t;
inline constexpr std::uint32_t extent_pages = 256;
constexpr ExtentIndex extent_of(PageId page) { return page / extent_pages; }

// A fresh page comes with this many serials, from a multiple of it on, for the session that gets
// it.
inline constexpr Serial fresh_serials = 1024;
// In a history that began empty those start at zero, and the rest are shared out.
inline constexpr Serial first_shared_serial = fresh_serials;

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
inline constexpr std::uint32_t system_files = 2;
inline constexpr std::uint32_t system_pages = 16;
constexpr bool is_system(FileId file) { return file == tree_file || file == chunk_file; }

// Where a history's new extents start their serials, and what it adds to the ids of new files and
// indexes. It is drawn at random if the history started from old data. Tree pages need no serials,
// so the first extent's `next_serial` holds it.
constexpr Serial id_origin(std::span<const Extent> extents) { return extents[0].next_serial; }
inline constexpr Serial least_drawn_origin = 1U << 24;
inline constexpr Serial most_drawn_origin = 1U << 31;
constexpr bool is_drawn(Serial origin) { return origin >= least_drawn_origin; }

// Whether the id is below all that this history has handed out, in an extent that it added. In a
// discarded history that extent may have been another file's. Chunks need few serials, so the
// second extent's `next_serial` holds first_shared_serial plus the number of extents that it
// started with.
constexpr bool is_foreign(std::span<const Extent> extents, ObjectId id) {
  return is_drawn(id_origin(extents)) && serial_of(id) < id_origin(extents) &&
         extent_of(page_of(id)) >= extents[1].next_serial - first_shared_serial;
}

// Whether the id has been handed out, by the extents in order of index.
constexpr bool issued(std::span<const Extent> extents, ObjectId id) {
  if (extent_of(page_of(id)) >= extents.size()) return false;
  const Extent& extent = extents[extent_of(page_of(id))];
  return page_of(id) % extent_pages < extent.pages &&
         (extent.file == tree_file || serial_of(id) < extent.next_serial);
}

}  // namespace strake
