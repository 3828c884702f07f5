#pragma once
#include <strake/text.hpp>

#include "model/branch.hpp"

// As much of a leaf's format as the server needs to find keys in it.
namespace strake::tree {

using Value = std::uint64_t;
using KeyLength = std::uint16_t;

// Nothing is stored under this serial of a root's page. Destroying the tree erases it, so a lock on
// it keeps the tree in being, and is in the way of no split.
inline constexpr Serial existence_serial = 5;

// Stands for a key of a tree in whichever leaf: its bucket's serial, and 32 more bits of hash.
using KeyPrint = std::uint64_t;
[[nodiscard]] KeyPrint print_of(Serial bucket, Key key);

// Headers and items both begin with a number and a key. Throws Corrupt.
template <class Number>
std::pair<Number, Key> take(Bytes& from) {
  constexpr std::size_t fixed = sizeof(Number) + sizeof(KeyLength);
  if (from.size() < fixed) damaged("an item or header of a leaf is cut short");
  const auto length = load<KeyLength>(from.data() + sizeof(Number));
  if (from.size() - fixed < length) damaged("a key in a leaf is cut short");
  const std::pair taken(load<Number>(from.data()), text_of(from.subspan(fixed, length)));
  from = from.subspan(fixed + length);
  return taken;
}

// The serial of the key's bucket, in any leaf of that tree.
[[nodiscard]] Serial bucket_serial(PageId root, Key key);

// Another such serial, from the rest of the key's print. See AsidePage::touched.
[[nodiscard]] Serial witness_serial(Key key);

// Throws Corrupt.
[[nodiscard]] inline std::optional<Value> find_in_bucket(Bytes bucket, Key key) {
  while (!bucket.empty()) {
    if (const auto [value, stored] = take<Value>(bucket); stored == key) return value;
  }
  return std::nullopt;
}

// The keys from `low` up to, but not including, `high`. An empty `high` is no bound at all.
struct Bounds {
  Key low;
  Key high;

  [[nodiscard]] bool covers(Key key) const { return low <= key && (high.empty() || key < high); }
  bool operator==(const Bounds&) const = default;
};

struct LeafHeader {
  PageId donor = 0;
  Bounds bounds;

  // Points into `bytes`. Throws Corrupt.
  [[nodiscard]] static LeafHeader parse(Bytes bytes) {
    const auto [donor, low] = take<PageId>(bytes);
    return {donor, {low, text_of(bytes)}};
  }
};

}  // namespace strake::tree
