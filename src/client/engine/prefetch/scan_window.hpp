#pragma once
#include <algorithm>
#include <utility>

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

  // A batch has come. `awaited` if the program was ready before then.
  void note(Time asked, Time came, bool awaited) {
    const Duration latency = came - asked;
    const bool followed_closely = came - std::exchange(last_came_, came) < pages_ * quick_page;
    spaced_ = followed_closely ? 0 : spaced_ + 1;
    best_latency_ = std::min(best_latency_, latency);
    const Duration queueing = latency - best_latency_;
    const Duration allowed = std::max(tolerated_, best_latency_ / 4);
    unawaited_ = awaited ? 0 : unawaited_ + 1;
    if (queueing >= std::max(long_queueing, allowed)) {
      // A busy server or workstation passes batches on in bunches, and tiny ones would only make it
      // busier. A slow link or disk spaces them out.
      const bool is_slow = spaced_ >= batches || queueing >= longest_queueing;
      pages_ = std::max(pages_ / 2, is_slow ? 1U : std::min(2 * pages_, usual_least));
    } else if (queueing >= allowed || unawaited_ > 2 * batches) {
      if (pages_ > usual_least) pages_ = std::max(pages_ - (pages_ / 8), usual_least);
    } else if (awaited) {
      pages_ = std::min(2 * pages_, most);
    }
  }

 private:
  static constexpr Duration long_queueing = std::chrono::milliseconds(10);
  // Past this, requests are in danger of timing out.
  static constexpr Duration longest_queueing = std::chrono::seconds(1);
  static constexpr std::uint32_t usual_least = 8;  // Fewer cost more in messages than in bytes.
  // A link that carries a page in this time does not queue the usual least for long.
  static constexpr Duration quick_page = long_queueing / (batches * usual_least);
  static constexpr std::uint32_t most = limits::reply_bytes / limits::page;
  static_assert(most <= limits::pages_per_fetch);

  Duration tolerated_ = std::chrono::milliseconds(1);
  std::uint32_t pages_ = usual_least;
  std::size_t unawaited_ = 0;     // Batches in a row.
  std::size_t spaced_ = batches;  // Likewise: those that did not follow the last closely.
  Time last_came_;
  Duration best_latency_ = Duration::max();
};

}  // namespace strake::client
