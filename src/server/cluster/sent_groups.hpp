#pragma once
#include <vector>

#include "base/buffer.hpp"

namespace strake::cluster {

// Groups of the log, in a message. Each travels without its parity block and the zeros that pad its
// last block, which are most of a small one. The receiver puts them back.
struct SentGroups : std::vector<Buffer> {
  [[nodiscard]] std::vector<Buffer> encoded() const;
  // Throws Malformed.
  [[nodiscard]] static SentGroups parse(const std::vector<Buffer>& trimmed);
};

}  // namespace strake::cluster
