#pragma once
#include <map>
#include <span>
#include <vector>

#include "store/state/receipts.hpp"

namespace strake::storage {

struct SequenceRange {
  std::uint64_t first = 0;
  std::uint64_t last = 0;
};

// Each session's older ranges of sequences, in blocks, at about three bytes a range. A session's
// blocks ascend and do not overlap. Not thread-safe.
class PackedRanges {
 public:
  using Ranges = std::vector<SequenceRange>;

  // They ascend, and lie above all that the session has here.
  void append(SessionKey session, std::span<const SequenceRange> ranges);
  // The session's first block that does not lie below `sequence`. Empty if there is none.
  [[nodiscard]] Ranges block_for(SessionKey session, std::uint64_t sequence) const;
  // Replaces the block that ends where `ranges` do.
  void replace(SessionKey session, std::span<const SequenceRange> ranges);
  [[nodiscard]] Ranges all(SessionKey session) const;

 private:
  void put(SessionKey session, std::span<const SequenceRange> ranges);

  // By the last sequence of each.
  std::map<std::pair<SessionKey, std::uint64_t>, std::vector<std::uint8_t>> blocks_;
};

}  // namespace strake::storage
