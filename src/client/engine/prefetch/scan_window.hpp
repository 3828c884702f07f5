#pragma once
#include <algorithm>

#include "base/time.hpp"
#include "model/limits.hpp"

namespace strake::client {

// How many pages a scan asks for at a time. What it has in flight beyond its needs only queues, in
// front of this machine's other clients. So the batch grows only while the program waits for pages
// and they are not yet queueing, and shrinks when either stops being so.
class ScanWindow {
 public:
  static constexpr std::size_t batches = 4;  // In flight at once.

  [[nodiscard]] std::uint32_t batch_pages() const { return pages_; }

  // It tolerates this much queueing, at least.
  void allow_queueing(Duration span) { tolerated_ = span; }

  // A batch came `latency` after it was asked for. `awaited` if the program was ready before then.
  // The server spent `server_time` on it.
  void note(Duration latency, bool awaited, Duration server_time = {}) {
    best_latency_ = std::min(best_latency_, latency);
    const Duration queueing = latency - best_latency_;
    const Duration allowed = std::max(tolerated_, best_latency_ / 4);
    unawaited_ = awaited ? 0 : unawaited_ + 1;
    // Tiny batches would only make a busy server busier. Those in flight may each wait in turn.
    const Duration excused = std::min(int{batches} * server_time, longest_at_server);
    if (queueing - excused >= std::max(long_queueing, allowed)) {
      pages_ = std::max(pages_ / 2, 1U);
    } else if (queueing >= allowed || unawaited_ > 2 * batches) {
      if (pages_ > usual_least) pages_ = std::max(pages_ - (pages_ / 8), usual_least);
    } else if (awaited) {
      pages_ = std::min(2 * pages_, most);
    }
  }

 private:
  // Only a slow link queues a few pages for so long.
  static constexpr Duration long_queueing = std::chrono::milliseconds(10);
  // Past this, requests are in danger of timing out.
  static constexpr Duration longest_at_server = std::chrono::seconds(1);
  static constexpr std::uint32_t usual_least = 8;  // Fewer cost more in messages than in bytes.
  static constexpr std::uint32_t most = limits::reply_bytes / limits::page;
  static_assert(most <= limits::pages_per_fetch);

  Duration tolerated_ = std::chrono::milliseconds(1);
  std::uint32_t pages_ = usual_least;
  std::size_t unawaited_ = 0;  // Batches in a row.
  Duration best_latency_ = Duration::max();
};

}  // namespace strake::client
