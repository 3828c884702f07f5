#pragma once
#include <algorithm>
#include <atomic>
#include <bit>
#include <vector>

#include <strake/ids.hpp>

namespace strake::storage {

// Says where the last part of each recent commit lies in the log's memory, which it does not keep.
// One thread at a time adds to it, and readers need no lock.
class RecentRedo {
 public:
  explicit RecentRedo(std::uint64_t memory_bytes)
      : parts_(std::bit_floor(std::clamp<std::uint64_t>(memory_bytes >> 14, 1 << 10, 1 << 16))) {}

  // For every commit, in order.
  void add(CommitNumber commit, const std::byte* last_part) {
    newest_.store(commit, std::memory_order_relaxed);
    parts_[commit & (parts_.size() - 1)].store(last_part, std::memory_order_release);
  }

  // For a commit that has been added. Null if a later one has taken its place.
  [[nodiscard]] const std::byte* find(CommitNumber commit) const {
    const std::byte* part = parts_[commit & (parts_.size() - 1)].load(std::memory_order_acquire);
    return newest_.load(std::memory_order_relaxed) - commit < parts_.size() ? part : nullptr;
  }

 private:
  std::vector<std::atomic<const std::byte*>> parts_;  // A power of two.
  std::atomic<CommitNumber> newest_ = 0;
};

}  // namespace strake::storage
