#include "net/downlink.hpp"

#include "base/codec.hpp"

namespace strake::net {
namespace {

using namespace std::chrono_literals;

// The window is what the client has read in this long. So it doubles in a round trip until the link
// is full, and a link that has been quiet is measured afresh.
constexpr Duration measured_span = 1500ms;
constexpr Duration measuring_step = 50ms;
// It takes 2 s at 32 kbit/s.
constexpr std::size_t resting_window = 8 * limits::kib;
static_assert(resting_window > 2 * protocol::bytes_per_heartbeat);
// With the session's lease and the read lease, this is within P4's 10 s.
constexpr Duration delay_forgiven = 1s;

}  // namespace

std::size_t Downlink::room(Time now) {
  if (!reporting_) return unlimited;
  while (!reads_.empty() && now - reads_.front().time > measured_span) reads_.pop_front();
  const std::uint64_t recent = reads_.empty() ? 0 : read_ - reads_.front().bytes;
  const std::size_t window =
      std::clamp<std::size_t>(recent + protocol::bytes_per_heartbeat, resting_window,
                              protocol::useful_window(least_delay_));
  return window - std::min<std::size_t>(window, written_ - read_);
}

void Downlink::note_written(std::uint64_t written, Time when) {
  if (written == written_) return;
  // Until the client reports, one mark serves, so that they cannot pile up.
  if (reporting_ || writes_.empty()) writes_.push_back({written_, when});
  written_ = written;
}

void Downlink::note_read(std::uint64_t read, Time now) {
  if (read < read_ || read > written_) throw Malformed("it reports bytes that make no sense");
  if (std::exchange(reporting_, true) && read > read_ &&
      (reads_.empty() || now - reads_.back().time >= measuring_step)) {
    reads_.push_back({read_, now});
  }
  read_ = read;
  for (; !writes_.empty() && writes_.front().bytes < read; writes_.pop_front()) {
    least_delay_ = std::min(least_delay_, now - writes_.front().time);
    if (reached_) reached_ = std::max(*reached_, writes_.front().time);
  }
  if (!reached_ && room(now) > 0) reached_ = now;
}

Time Downlink::heard_by() const { return reached_ ? *reached_ + delay_forgiven : never; }

}  // namespace strake::net
