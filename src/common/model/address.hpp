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

// Page numbers are dealt to files by the extent. A file's id is the index of its first extent, plus
// the id origin if that is drawn.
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
// A page of chunk_file holds one object. A chunk has a serial that no tree node has.
inline constexpr Serial chunk_serial = 2;
inline constexpr Serial record_serial = 3;  // Of an upload's record, which lists its chunks.
inline constexpr std::uint32_t system_files = 2;
inline constexpr std::uint32_t system_pages = 16;
inline constexpr PageId check_out_page = 1;  // The server keeps the check-outs there.
// Of chunk_file. Its serials are other pages' numbers: see owner.hpp.
inline constexpr PageId owner_orders = extent_pages;
// The roots of the catalogue's trees.
inline constexpr PageId object_names_root = 2;
inline constexpr PageId file_names_root = 4;
inline constexpr PageId file_ids_root = 6;  // Its keys are the files that exist.
inline constexpr PageId index_names_root = 8;
inline constexpr PageId uploads_root = 10;    // Its keys are the records of uploads.
inline constexpr PageId index_ids_root = 12;  // From an index's drawn id to its root.

constexpr bool is_system(FileId file) { return file == tree_file || file == chunk_file; }

// A history that starts from old data draws an id origin at random. Its new extents start their
// serials there, and it is added to the ids of new files and indexes. The system files share out no
// serials, so `next_serial` holds the origin in one extent. In the other it holds
// first_shared_serial plus the number of extents that the history started with.
inline constexpr ExtentIndex origin_extent = 0;
inline constexpr ExtentIndex inherited_count_extent = 1;
inline constexpr Serial least_drawn_origin = 1U << 24;
inline constexpr Serial most_drawn_origin = (1U << 31) - 1;
constexpr Serial id_origin(std::span<const Extent> extents) {
  return extents[origin_extent].next_serial;
}
// It is odd. Format 1 shared out that extent's serials too, which left an even number.
constexpr bool is_drawn(Serial origin) {
  return origin >= least_drawn_origin && origin <= most_drawn_origin && origin % 2 == 1;
}

// Whether only a discarded history can have handed the id out. There, its extent may have been
// another file's.
constexpr bool is_foreign(std::span<const Extent> extents, ObjectId id) {
  return is_drawn(id_origin(extents)) && serial_of(id) < id_origin(extents) &&
         extent_of(page_of(id)) >=
             extents[inherited_count_extent].next_serial - first_shared_serial;
}

// Whether the id has been handed out, by the extents in order of index.
constexpr bool issued(std::span<const Extent> extents, ObjectId id) {
  if (extent_of(page_of(id)) >= extents.size()) return false;
  const Extent& extent = extents[extent_of(page_of(id))];
  return page_of(id) % extent_pages < extent.pages &&
         (serial_of(id) < extent.next_serial || extent.file == tree_file ||
          page_of(id) == owner_orders);
}

}  // namespace strake
