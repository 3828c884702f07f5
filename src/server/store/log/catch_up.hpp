#pragma once
#include "store/log/pipeline.hpp"
#include "store/log/segments.hpp"

namespace strake::storage {

// See Store::read_groups(). Those that are no longer in the pipeline come from the disk.
[[nodiscard]] std::optional<std::vector<Buffer>> read_groups(const Segments& segments,
                                                             const Identity& identity,
                                                             const Pipeline& pipeline,
                                                             LogPoint from,
                                                             std::uint64_t most_bytes);

}  // namespace strake::storage
