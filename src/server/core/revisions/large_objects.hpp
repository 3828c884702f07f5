#pragma once
#include "core/rights/access.hpp"

namespace strake::core {

struct ObjectVersion {
  const Snapshot& state;
  Object object;
};

// Whether either is stored in chunks, and both have the same bytes. Not if either is damaged, or
// lists a chunk that `rights` forbid. It may wait for the disk, and adds to `read_bytes`.
[[nodiscard]] bool have_same_chunks(Store& store, const Rights* rights, const ObjectVersion& one,
                                    const ObjectVersion& other, std::size_t& read_bytes);

}  // namespace strake::core
