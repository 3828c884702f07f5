#pragma once
#include "lost/losses.hpp"

namespace strake::lost {

struct DamagedRevision {
  std::string name;
  std::size_t pages = 0;
};

// Reads, once each, the old versions of pages that revisions keep. Oldest first.
[[nodiscard]] std::vector<DamagedRevision> find_damaged_revisions(client::Client& client,
                                                                  const Progress& progress);

}  // namespace strake::lost
