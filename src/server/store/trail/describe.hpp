#pragma once
#include "model/redo.hpp"
#include "store/accounts.hpp"
#include "store/state/page_owners.hpp"
#include "store/trail/packed_entry.hpp"

// What the trail says of the log's records.
namespace strake::trail {

// Chunks are left out, since a commit that changes one also writes its stub. `owners` must have the
// commit's own orders.
void pack_items(std::span<const Redo* const> parts, const storage::PageOwners& owners,
                EntryPacker& packer);

[[nodiscard]] Note note_of(const AccountRecord& record);

}  // namespace strake::trail
