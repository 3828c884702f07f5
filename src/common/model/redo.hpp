#pragma once
#include <vector>

#include "model/page.hpp"

namespace strake {

// One transaction's changes to one page.
struct PageRedo {
  PageId page = 0;
  Bytes records;           // Points into the Redo.
  ObjectSet objects;       // The serials that the records name.
  std::size_t growth = 0;  // The most that the records can add to the page's image.
  bool patches = false;    // Whether any object's outcome depends on what it held before.
  bool adds = false;       // Whether any object is only added to.
  bool erases = false;
  bool stubs = false;  // Whether it puts any.
};

// Redo records, as a client builds them and the log stores them.
//
//   for each page, ascending:     u32 page, u32 size of its records
//     for each serial, ascending: u32 serial, u32 operation << 28 | size,
//                                 u32 offset (edits only), `size` bytes
//
// An object is erased, or put, or edited, or put and then edited. One that is first added to is
// only added to. Redo that parses applies to any page: an edit that misses its object, like an
// erase of nothing, changes nothing. Applying an add twice is not the same as applying it once.
class Redo {
 public:
  enum class Operation : std::uint8_t {
    put = 0,     // Plus the object's Kind.
    patch = 4,   // Overwrites bytes within the object.
    extend = 5,  // Likewise, but they may run past its end.
    add = 6,     // Adds a u64 to the one at the offset, in a plain object. It wraps.
    erase = 8,
  };

  Redo() = default;
  [[nodiscard]] static Redo parse(Buffer bytes);  // Throws Malformed.
  [[nodiscard]] const Buffer& encoded() const { return bytes_; }
  [[nodiscard]] std::size_t size() const { return bytes_.size(); }
  [[nodiscard]] std::span<const PageRedo> pages() const {
    return pages_ ? std::span(*pages_) : std::span<const PageRedo>();
  }

 private:
  friend class RedoBuilder;

  Buffer bytes_;
  std::shared_ptr<const std::vector<PageRedo>> pages_;  // Shared, so that copies are cheap.
};

// Takes changes in ascending order of id. Throws Malformed for any that Redo::parse would refuse.
class RedoBuilder {
 public:
  void put(ObjectId id, Kind kind, Bytes bytes);
  void patch(ObjectId id, std::uint32_t offset, Bytes bytes);
  void extend(ObjectId id, std::uint32_t offset, Bytes bytes);
  void add(ObjectId id, std::uint32_t offset, std::uint64_t amount);
  void erase(ObjectId id);
  void reserve(std::size_t size, std::size_t pages = 0);
  [[nodiscard]] std::size_t size() const { return size_; }
  // Leaves the builder empty.
  [[nodiscard]] Redo finish();

 private:
  void append(ObjectId id, Redo::Operation operation, std::uint32_t offset, Object object);

  // NOLINTNEXTLINE(modernize-avoid-c-arrays): a vector would fill what is about to be written.
  std::shared_ptr<std::byte[]> bytes_;
  std::size_t size_ = 0;
  std::size_t capacity_ = 0;
  std::size_t section_ = 0;      // Where the newest page's header is.
  Redo::Operation opening_{};    // Of the newest object's first record.
  std::vector<PageRedo> pages_;  // finish() fills in their `records`.
};

// The serials that a PageRedo's `records` name.
[[nodiscard]] ObjectSet serials_in(Bytes records);
// The serials that `redo` puts or erases, so that what they held before does not matter.
[[nodiscard]] ObjectSet replaced_by(const PageRedo& redo);
// Those that it only adds to.
[[nodiscard]] ObjectSet added_to_by(const PageRedo& redo);
// Those where it puts a stub.
[[nodiscard]] ObjectSet stubs_put_by(const PageRedo& redo);

// `base` after each of `changes`, the `records` of its PageRedos, oldest first. If `base` is a
// Remnant, what it cannot take in counts as lost at `commit`, which is that of the last change.
[[nodiscard]] Page apply_redo(const Page& base, std::span<const Bytes> changes,
                              CommitNumber commit = std::numeric_limits<CommitNumber>::max());

}  // namespace strake
