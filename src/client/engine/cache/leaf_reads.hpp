#pragma once
#include "engine/cache/part.hpp"
#include "model/branch.hpp"

// What an update may read of a tree's node before it has locked that, from a copy that is tracked
// and not retained. Any such read is checked later, so this decides only who may have to rerun: a
// split or a merge gives way to a lock, and cannot know of a read that is yet to be disclosed.
namespace strake::client {

enum class Unlocked : std::uint8_t {
  nothing,
  keys,      // Those that are present, and in the leaf that covers them.
  absences,  // Also those that are absent, and the header that shows it.
  anything,
};

[[nodiscard]] bool is_tree_node(const Page& image);
[[nodiscard]] bool may_be_tree_node(const Part& part);
// For an update that may have locked the node's header. It may read `absences` only of a leaf that
// is `calm`, since inserters are what bring on a split.
[[nodiscard]] Unlocked unlocked_reads(const Part& part, bool has_header, bool calm);
[[nodiscard]] bool is_key_at_home(const Page& leaf, Serial serial);

[[nodiscard]] inline bool may_read_unlocked(Unlocked what, const Part& part, Serial serial) {
  if (what == Unlocked::nothing || !part.has(serial)) return false;
  if (what == Unlocked::anything || is_key_at_home(part.image, serial)) return true;
  return what == Unlocked::absences &&
         (serial == tree::header_serial ||
          (serial >= tree::first_bucket_serial && !part.image.find(serial)));
}

}  // namespace strake::client
