#pragma once
#include "store/store.hpp"

// A history that starts from old data cannot know which ids were handed out after that data. So it
// draws its own at random, and two that start from the same data draw apart.
namespace strake {

// The records that give a new history its serials and its id_origin(). They cover only serials that
// `extents` have not handed out.
[[nodiscard]] std::vector<ExtentRecord> draw_ids(std::span<const Extent> extents,
                                                 std::uint64_t seed);

// Gives a database that is not open a new history, with the contents and commit numbers that it
// has. After a crash it has either history, whole. Throws as Store does, or StorageFull.
void begin_new_history(Disk& disk, const StoreOptions& options = {});

}  // namespace strake
