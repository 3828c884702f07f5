#pragma once
#include <functional>
#include <vector>

#include "model/adds.hpp"
#include "model/remnant.hpp"

namespace strake {

// One transaction's changes to one page.
struct PageRedo {
  PageId page = 0;
  Bytes records;           // Points into the Redo.
  ObjectSet objects;       // The serials that the records name.
  std::size_t growth = 0;  // The most that the records can add to the page's image.
  bool patches = false;    // Some outcome depends on what an object held before.
  bool adds = false;       // Some of those patches are Adds.
  bool erases = false;     // They erase or clear.
  bool clears = false;     // They begin by erasing every object.
  bool empties = false;    // They clear, and then only erase.
  bool blind = false;      // They clear, and do not go on to name what that erases.
  // What they write is of no use without the page's image: they patch, or belong to a tree.
  bool needs_image = false;

  [[nodiscard]] bool writes_tree() const { return needs_image && !patches; }
  [[nodiscard]] static PageRedo parse(PageId page, Bytes records);  // Throws Malformed.
  [[nodiscard]] ObjectSet changed() const { return clears ? ObjectSet::all() : objects; }
  // What a page that it empties held, if its writer knew. The log's form of it tells that too.
  [[nodiscard]] std::optional<ObjectSet> emptied_of() const;
};

// Redo records, as a client builds them and the log stores them.
//
//   for each page, ascending:     u32 page, u32 size of its records
//     for each serial, ascending: u32 serial, u32 operation << 30 | kind << 28 | size,
//                                 u32 offset (patch only), `size` bytes
//
// The operations are put (0), patch (1), erase (2) and clear (3), which erases every object. A
// clear names serial 0, and comes before the page's other records. Any bytes of it are only for the
// trail: see for_log(). Redo that parses applies to any
// page: a patch that misses its object, like an erase of nothing, changes nothing. A patch
// of kind 1 may run past the object's end, which it then moves. One of kind 2 has Adds for its
// bytes, and offset 0.
class Redo {
 public:
  Redo() = default;
  [[nodiscard]] static Redo parse(Buffer bytes);  // Throws Malformed.
  [[nodiscard]] const Buffer& encoded() const { return bytes_; }
  [[nodiscard]] std::size_t size() const { return bytes_.size(); }
  // Erases that follow a clear tell watchers what it took, and the log needs only their runs of
  // serials, as the clear's bytes. These give the redo in that form, and its size.
  [[nodiscard]] Redo for_log() const;
  [[nodiscard]] std::size_t size_for_log() const { return size() - needless_bytes_; }
  [[nodiscard]] std::span<const PageRedo> pages() const {
    return pages_ ? std::span(*pages_) : std::span<const PageRedo>();
  }

 private:
  Buffer bytes_;
  std::size_t needless_bytes_ = 0;
  std::shared_ptr<const std::vector<PageRedo>> pages_;  // Shared, so that copies are cheap.
};

// Takes changes in ascending order of id, at most one for each object.
class RedoBuilder {
 public:
  void put(ObjectId id, Kind kind, Bytes bytes);
  void patch(ObjectId id, std::uint32_t offset, Bytes bytes, bool extends = false);
  void add_to(ObjectId id, Bytes adds);
  void erase(ObjectId id);
  void clear(PageId page, Bytes erased = {});
  void copy(const PageRedo& page);
  void reserve(std::size_t size) { bytes_.reserve(size); }
  [[nodiscard]] std::size_t size() const { return bytes_.size(); }
  // Leaves the builder empty.
  [[nodiscard]] Redo finish();

 private:
  void add(ObjectId id, std::span<const std::uint32_t> header, Bytes bytes);

  std::vector<std::byte> bytes_;
  std::size_t section_ = 0;  // Where the newest page's header is.
};

// The serials that `redo` puts, erases or clears, so that what they held before does not matter.
[[nodiscard]] ObjectSet replaced_by(const PageRedo& redo);
// Calls `each` for the objects that `redo` adds to.
void for_each_adds(const PageRedo& redo, const std::function<void(ObjectId, Adds)>& each);
[[nodiscard]] ObjectSet added_to_by(const PageRedo& redo);
// `base` after each of `changes`, the `records` of its PageRedos, oldest first.
[[nodiscard]] Page apply_redo(const Page& base, std::span<const Bytes> changes);
// As `page = apply_redo(page, changes)`, but in place where it can be, as Splice says.
void apply_redo_to(Page& page, std::span<const Bytes> changes);
// The fewest whole records at the front that take `size` bytes, or else all.
[[nodiscard]] Bytes first_records(Bytes records, std::size_t size);
// The page that a remnant stands for, given the image that was damaged.
[[nodiscard]] Page mend(const Remnant& left, const Page& damaged);

}  // namespace strake
