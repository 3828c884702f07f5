#pragma once
#include "core/allocation/space_map.hpp"
#include "model/role.hpp"
#include "store/state/page_owners.hpp"

namespace strake::core {

// What every account's commit must keep to, so that the owners of pages stay true.
//
// 1. A page's owner is named once. Only an upload's record changes hands, when it is published.
// 2. A chunk changes only along with the page of its stub or record. So a stub that a limited
//    account has forged cannot lead an engineer's client to overwrite another file's chunks.
[[nodiscard]] std::optional<protocol::Failure> refusal_of_owners(
    Role writer, std::span<const Redo> leading_parts, const Redo& last_part, const SpaceMap& space,
    const storage::PageOwners& owners);

}  // namespace strake::core
