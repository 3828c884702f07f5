#pragma once
#include <cstdint>

namespace strake {

// What a connection has done since it was made.
struct Counters {
  std::uint64_t page_hits = 0;    // A transaction's first use of a page, served by the cache.
  std::uint64_t page_misses = 0;  // Pages asked of the server, if only to confirm or lock them.
  std::uint64_t messages_sent = 0;
  std::uint64_t messages_received = 0;
  std::uint64_t bytes_received = 0;  // As they crossed the link, which may be compressed.
  std::uint64_t callbacks = 0;
  std::uint64_t sessions = 0;
  std::uint64_t cached_bytes = 0;
  std::uint64_t restores = 0;  // Times that it found a backup restored, and dropped its cache.
  // Waits for the server, one after another. Requests that are on their way together count once.
  std::uint64_t round_trips = 0;

  // From 0 to 1.
  [[nodiscard]] double hit_rate() const {
    const std::uint64_t uses = page_hits + page_misses;
    return uses == 0 ? 0 : static_cast<double>(page_hits) / static_cast<double>(uses);
  }
};

}  // namespace strake
