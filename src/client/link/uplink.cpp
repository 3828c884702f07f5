#include "link/uplink.hpp"

#include <algorithm>

#include "base/codec.hpp"

namespace strake::net {
namespace {

using namespace std::chrono_literals;
using protocol::Frame;

// Just under the period of an idle session's pings, so that the two share a packet.
constexpr Duration heartbeat_period = 900ms;
// After this much silence, replies are held up or lost, so the server is asked for an ack.
constexpr Duration long_silence = 1500ms;
// Two clocks differ in rate by less than one part in this many.
constexpr int clock_tolerance = 90;

constexpr Duration queueing_allowed = 500ms;
constexpr std::size_t least_window = 2 * limits::kib;
// The link may have slowed down since it was last measured. This is room for a usual commit.
constexpr std::size_t unmeasured_window = 32 * limits::kib;
constexpr Duration measure_lasts = 1s;

// Whatever is on its way when a link slows down delays the heartbeats, so the window is no larger
// than a fast link of that length can use.
std::size_t useful_window(Duration round_trip) {
  constexpr std::size_t bytes_per_microsecond = 32;
  return std::clamp<std::size_t>(round_trip / 1us * bytes_per_microsecond, 128 * limits::kib,
                                 protocol::largest_window);
}

}  // namespace

std::optional<Frame> Uplink::next(Time now) {
  if (!greeted_) {
    if (messages_.empty()) return std::nullopt;
    greeted_ = true;
    Frame hello{std::move(messages_.front())};
    messages_.pop_front();
    return hello;
  }
  if (marks_.empty() && now - last_measured_ > measure_lasts) {
    window_ = std::min(window_, unmeasured_window);
  }
  const bool full = sent_ - taken_ >= window_;
  if (!last_beat_ || (full && !messages_.empty() && answer_due_ < sent_)) {
    marks_.push_back({answer_due_ = sent_, now});
    return heartbeat(now, true);
  }
  if (now - *last_beat_ >= heartbeat_period || heard_ - reported_ > long_silence) {
    return heartbeat(now, now - heard_ > long_silence);
  }
  if (full || messages_.empty()) return std::nullopt;
  return cut_piece(now);
}

Frame Uplink::heartbeat(Time now, bool answer) {
  last_beat_ = now;
  reported_ = heard_;
  protocol::Heartbeat beat{.answer = answer};
  if (clock_ahead_) beat.heard = heard_ + *clock_ahead_;
  return {encode(beat), Frame::Kind::heartbeat};
}

Frame Uplink::cut_piece(Time now) {
  Buffer& rest = messages_.front();
  const std::size_t piece = window_ / 4;
  if (rest.size() <= std::max<std::size_t>(piece, window_ - (sent_ - taken_))) {
    Frame last{std::move(rest)};
    messages_.pop_front();
    sent_ += last.cost();
    ends_.push_back(sent_);
    return last;
  }
  Frame leading{rest.part(0, piece), Frame::Kind::piece};
  rest = rest.part(piece, rest.size() - piece);
  sent_ += leading.cost();
  marks_.push_back({answer_due_ = sent_, now});
  return leading;
}

void Uplink::take(const protocol::LinkAck& ack, Time now) {
  if (ack.taken < taken_ || ack.taken > sent_ || ack.sent < Time{}) {
    throw Malformed("it sent a receipt that makes no sense");
  }
  // The ack that was quickest to come tells most, until the clocks may have drifted.
  const Duration ahead = ack.sent - now;
  const Duration drift = (now - std::exchange(last_ack_, now)) / clock_tolerance;
  clock_ahead_ = clock_ahead_ ? std::max(ahead, *clock_ahead_ - drift) : ahead;

  std::optional<Time> marked;
  for (; !marks_.empty() && marks_.front().sent <= ack.taken; marks_.pop_front()) {
    marked = marks_.front().time;
  }
  const std::size_t taken = ack.taken - std::exchange(taken_, ack.taken);
  for (; !ends_.empty() && ends_.front() <= taken_; ends_.pop_front()) ++messages_taken_;
  if ((taken > 0 || ack.arriving) && !(ends_.empty() && messages_.empty())) {
    link_progress_ = {messages_taken_ + 1, now};
  }
  if (!marked) return;
  last_measured_ = now;
  // By the server's clock, so that the ack's own wait behind other frames does not count.
  resize_window(taken, std::max(ack.sent - *clock_ahead_ - *marked, Duration{}));
}

// In a round trip it doubles, or halves.
void Uplink::resize_window(std::size_t taken, Duration delay) {
  least_delay_ = std::min(least_delay_, delay);
  const bool queueing = delay - least_delay_ > queueing_allowed;
  const std::size_t wanted = queueing ? window_ - std::min(window_, taken) / 2 : window_ + taken;
  window_ = std::clamp(wanted, least_window, useful_window(least_delay_));
}

}  // namespace strake::net
