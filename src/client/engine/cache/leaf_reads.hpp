#pragma once
#include "engine/cache/part.hpp"

// What an update may read of a tree's node before it has locked that, from a copy that is tracked
// and not retained. Any such read is checked later, so this decides only who may have to rerun: a
// split or a merge gives way to a lock, and cannot know of a read that is yet to be disclosed.
namespace strake::client {

enum class Unlocked : std::uint8_t {
  nothing,
  keys,  // Those that are present, and in the leaf that covers them.
  anything,
};

[[nodiscard]] bool is_tree_node(const Page& image);
[[nodiscard]] bool may_be_tree_node(const Part& part);
// For an update that may have locked the node's header.
[[nodiscard]] Unlocked unlocked_reads(const Part& part, bool has_header);
[[nodiscard]] bool is_key_at_home(const Page& leaf, Serial serial);

[[nodiscard]] inline bool may_read_unlocked(Unlocked what, const Part& part, Serial serial) {
  return part.has(serial) && (what == Unlocked::anything ||
                              (what == Unlocked::keys && is_key_at_home(part.image, serial)));
}

}  // namespace strake::client
