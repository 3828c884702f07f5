#pragma once
#include "store/contents.hpp"

namespace strake::storage {

// The versions that must be stored before these images are, since revisions see them and the bases
// would otherwise skip them. For each page the oldest comes first. May wait for the disk.
[[nodiscard]] std::vector<Image> versions_to_store_before(std::span<const Image> images,
                                                          Contents& contents);
// Whether a revision sees exactly this version, so that no later one can take its place.
[[nodiscard]] bool is_seen_by_revision(PageId id, CommitNumber version, Contents& contents);

}  // namespace strake::storage
