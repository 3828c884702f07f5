#pragma once
#include "core/allocation/space_map.hpp"
#include "store/store.hpp"

namespace strake::core {

// Whether it is certain that no commit after its `since`, up to `state`, changed anything that the
// watch covers. It never waits for the disk, and gives up on a watch too wide to check quickly.
[[nodiscard]] bool has_missed_nothing(const protocol::TakeWatch& watch, const Snapshot& state,
                                      const Store& store, const SpaceMap& space);

}  // namespace strake::core
