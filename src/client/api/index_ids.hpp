#pragma once
#include <strake/index.hpp>

#include "api/attempt.hpp"

// An index's id is the page of its root, unless it was made in a history that started from old
// data. That page may have been another index's in a discarded history, so the id is drawn, and the
// tree roots::index_ids maps it to the page and the page to zero. Its entries are never removed.
namespace strake::api {

// Ids from here on are drawn.
inline constexpr std::uint32_t least_drawn_index = 1U << 31;

// Throws NotFound for an id that cannot be an index's.
[[nodiscard]] PageId root_of(client::Work& work, IndexId index);
// Likewise, and remembers the last answer.
[[nodiscard]] PageId root_of(Attempt::Open& open, IndexId index);

// Makes an empty tree, and gives it an id that no index has had.
[[nodiscard]] IndexId new_index(Attempt::Open& open);
// Makes an empty tree with a drawn id from another database.
void load_drawn_index(Attempt::Open& open, IndexId index);

}  // namespace strake::api
