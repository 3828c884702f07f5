#pragma once
#include <optional>

#include "coherence/pending_reply.hpp"
#include "serving/disk_access.hpp"
#include "serving/part_maker.hpp"

namespace strake::serving {

// The reply to a fetch, with nothing yet tracked. Named pages past limits::reply_bytes are
// withheld. Throws SnapshotExpired, or an Error if
// a page cannot be read.
[[nodiscard]] protocol::Pages gather(Store& store, const coherence::Gathering& gathering,
                                     PageId page_limit, ImageRoom& room, DiskAccess& disk);
// Likewise, but gives nothing where that would wait for the disk. The reply borrows `memory`.
[[nodiscard]] std::optional<protocol::Pages> try_gather(Store& store,
                                                        const coherence::Gathering& gathering,
                                                        PageId page_limit, ImageRoom& room,
                                                        PartMaker::Memory& memory);

}  // namespace strake::serving
