#pragma once
#include "core/rights/access.hpp"

namespace strake::core {

struct ObjectVersion {
  const Snapshot& state;
  Object object;
};

struct ChunkVerdict {
  bool same = false;
  std::optional<std::string> damage;  // If set, nothing that could be read differs.
  std::size_t read_bytes = 0;
};

// They are the same if either is stored in chunks, and both have the same bytes. Not if either
// lists a chunk that `rights` forbid. It may wait for the disk.
[[nodiscard]] ChunkVerdict compare_chunks(Store& store, const Rights* rights,
                                          const ObjectVersion& one, const ObjectVersion& other);

}  // namespace strake::core
