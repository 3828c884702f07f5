#pragma once
#include <string_view>
#include <vector>

#include "model/limits.hpp"
#include "model/page.hpp"

// As much of a tree's format as it takes to descend it, which both ends do.
namespace strake::tree {

// Keys are ordered as unsigned bytes.
using Key = std::string_view;

// The one object of a page that is above the leaves.
inline constexpr Serial branch_serial = 1;
// A leaf's header, which begins with its donor's page.
inline constexpr Serial header_serial = 0;
// Its items are in buckets, from this serial on.
inline constexpr Serial first_bucket_serial = 16;
// A node that is no larger than this is worth merging.
inline constexpr std::size_t thin_node = limits::page / 4;
// No tree is so deep. A damaged one might lead in a circle.
inline constexpr unsigned most_levels = 32;

[[noreturn]] void damaged(std::string_view what_was_seen);  // Throws Corrupt.

// The eight bytes of a key after a prefix. They order keys that share the prefix, but for ties.
[[nodiscard]] std::uint64_t head_of(Key key, std::size_t prefix);

// A node's children, searched as they lie.
//
//   u8 format, u8 level (1 above leaves), u8 whether it is the root, u8 zero
//   u16 count, u16 length of the prefix that all keys but the first share
//   count x u64   the eight bytes after that prefix, as a big-endian number
//   count x u32   the child's page
//   count x u32   where the child's lowest key ends
//   the keys
class Branch {
 public:
  struct Child {
    Key low;
    PageId page = 0;
  };

  // Points into `bytes`. Throws Corrupt, as does every member.
  explicit Branch(Bytes bytes);
  [[nodiscard]] static Buffer build(unsigned level, bool root, std::span<const Child> children);
  // What a child adds to a branch.
  [[nodiscard]] static std::size_t footprint(const Child& child);

  [[nodiscard]] unsigned level() const { return header_.level; }
  [[nodiscard]] bool root() const { return header_.root != 0; }
  [[nodiscard]] std::size_t count() const { return header_.count; }
  [[nodiscard]] PageId page(std::size_t index) const;
  [[nodiscard]] Key low(std::size_t index) const;
  [[nodiscard]] std::vector<Child> children() const;
  // The last child whose lowest key is at most `key`, or else the first.
  [[nodiscard]] std::size_t index_for(Key key) const;
  [[nodiscard]] PageId child_for(Key key) const { return page(index_for(key)); }

 private:
  struct Header {
    std::uint8_t format = 0;
    std::uint8_t level = 0;
    std::uint8_t root = 0;
    std::uint8_t unused = 0;
    std::uint16_t count = 0;
    std::uint16_t prefix = 0;
  };

  [[nodiscard]] std::uint64_t head(std::size_t index) const;
  [[nodiscard]] std::uint32_t end(std::size_t index) const;

  Header header_;
  const std::byte* heads_ = nullptr;
  Key keys_;
};

// The branch that a page holds, given what it has under `branch_serial`. A system tree's root
// starts as an empty page, which stands for a branch whose only child is the next page.
[[nodiscard]] std::optional<Branch> branch_in(PageId page, const std::optional<Object>& object);
// Zero if the leaf has none.
[[nodiscard]] PageId donor_in(const std::optional<Object>& header);

}  // namespace strake::tree
