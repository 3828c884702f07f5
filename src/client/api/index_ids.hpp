#pragma once
#include <strake/index.hpp>

#include "api/attempt.hpp"
#include "tree/seeking.hpp"

// An index's id is the page of its root, unless it was made in a history that started from old
// data. That page may have been another index's in a discarded history. So the id is drawn, the
// tree roots::index_ids maps it to the page, and the page holds a note of it. Either restores the
// other after damage.
namespace strake::api {

// Ids from here on are drawn.
inline constexpr std::uint32_t least_drawn_index = 1U << 31;

// Throws NotFound for an id that cannot be an index's.
[[nodiscard]] PageId root_of(client::Work& work, IndexId index);
// Likewise, and notes it for errors. If it must fetch the root, the way to `keys` comes with that.
[[nodiscard]] PageId root_of(Attempt::Open& open, IndexId index, std::span<const tree::Key> keys,
                             tree::Aim aim = tree::Aim::lookup);
[[nodiscard]] inline PageId root_of(Attempt::Open& open, IndexId index, tree::Key key,
                                    tree::Aim aim = tree::Aim::lookup) {
  return root_of(open, index, {&key, 1}, aim);
}

// The drawn id of the index whose root is on the page.
[[nodiscard]] std::optional<std::uint64_t> noted_id(const Page& root);
void record_drawn_id(client::Work& work, tree::Editor& editor, std::uint32_t id, PageId root);

// Makes an empty tree, with an id that no index has had.
[[nodiscard]] IndexId make_index(Attempt::Open& open);
// Makes an empty tree with an id from a dump.
void make_index_at(Attempt::Open& open, IndexId index);
void destroy_index(Attempt::Open& open, IndexId index);

}  // namespace strake::api
