#pragma once
#include "core/allocation/space_map.hpp"
#include "protocol/failure.hpp"
#include "store/state/page_owners.hpp"

namespace strake::core {

// Every account's commit names a page's owner only once. Only an upload's record changes hands,
// when it is published, and a page that belongs to nothing.
[[nodiscard]] std::optional<protocol::Failure> refusal_of_owners(
    std::span<const Redo> leading_parts, const Redo& last_part, const SpaceMap& space,
    const storage::PageOwners& owners);

}  // namespace strake::core
