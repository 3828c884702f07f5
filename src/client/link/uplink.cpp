#include "link/uplink.hpp"

#include <algorithm>

#include "base/codec.hpp"

namespace strake::net {
namespace {

using namespace std::chrono_literals;
using protocol::Frame;

// Just under the period of an idle session's pings, so that the two share a packet.
constexpr Duration heartbeat_period = 900ms;
// After this much silence, replies are held up or lost, so the server is asked for a receipt.
constexpr Duration long_silence = 1500ms;
constexpr Duration fresh = 200ms;
// Two clocks differ in rate by less than one part in this many.
constexpr int clock_tolerance = 90;

constexpr Duration queueing_allowed = 500ms;
constexpr std::size_t least_window = 2 * limits::kib;
// Pieces cost the server a copy, which a usual commit is spared.
constexpr std::size_t usual_commit = 24 * limits::kib;
// A connection that ends after this long with much on the way may have been ended by its own queue.
constexpr Duration stuck_after = 3s;

}  // namespace

std::optional<Frame> Uplink::next(Time now, std::size_t piece) {
  if (!greeted_) {
    if (messages_.empty()) return std::nullopt;
    greeted_ = true;
    Frame hello{std::move(messages_.front())};
    messages_.pop_front();
    return hello;
  }
  // A link that may be slow gets a fresh heartbeat first, and no more once a receipt is late.
  const bool wary = piece < largest_piece && has_much_to_send();
  const bool late = !marks_.empty() && now - marks_.front().time - queueing_allowed > least_delay_;
  const bool full = sent_ - taken_ >= (wary && late ? least_window : window_);
  if (!last_beat_ || (full && !messages_.empty() && answer_due_ < sent_)) {
    mark(now);
    return heartbeat(now, true);
  }
  if (now - *last_beat_ >= heartbeat_period || heard_ - reported_ > (wary ? fresh : long_silence)) {
    return heartbeat(now, now - heard_ > long_silence);
  }
  if (full || messages_.empty()) return std::nullopt;
  return cut_piece(now, std::min({piece, largest_piece, window_ / 4}));
}

bool Uplink::has_much_to_send() const {
  return !messages_.empty() && sent_ - taken_ + messages_.front().size() > least_window;
}

Frame Uplink::heartbeat(Time now, bool answer) {
  last_beat_ = now;
  reported_ = heard_;
  protocol::Heartbeat beat{.answer = answer};
  if (clock_ahead_) beat.heard = heard_ + *clock_ahead_;
  return {encode(beat), Frame::Kind::heartbeat};
}

std::optional<protocol::SideHeartbeat> Uplink::take_side_heartbeat() {
  const auto ticket = std::exchange(overdue_, std::nullopt);
  if (!ticket || !clock_ahead_) return std::nullopt;
  return protocol::SideHeartbeat{.ticket = *ticket, .heard = heard_ + *clock_ahead_};
}

void Uplink::mark(Time now) {
  answer_due_ = sent_;
  marks_.push_back({sent_, sent_ - taken_, now});
}

Frame Uplink::cut_piece(Time now, std::size_t piece) {
  if (sent_ - taken_ <= largest_piece) last_clear_ = now;
  Buffer& rest = messages_.front();
  const std::size_t uncut = std::min(window_, std::max(usual_commit, 2 * piece));
  if (rest.size() <= piece || sent_ - taken_ + rest.size() <= uncut) {
    Frame last{std::move(rest)};
    messages_.pop_front();
    sent_ += last.cost();
    ends_.push_back(sent_);
    return last;
  }
  Frame leading{rest.part(0, piece), Frame::Kind::piece};
  rest = rest.part(piece, rest.size() - piece);
  sent_ += leading.cost();
  mark(now);
  return leading;
}

void Uplink::take(const protocol::Receipt& receipt, Time now) {
  if (receipt.taken < taken_ || receipt.taken > sent_ || receipt.sent < Time{}) {
    throw Malformed("it sent a receipt that makes no sense");
  }
  // The receipt that was quickest to come tells most, until the clocks may have drifted.
  const Duration ahead = receipt.sent - now;
  const Duration drift = (now - std::exchange(last_receipt_, now)) / clock_tolerance;
  clock_ahead_ = clock_ahead_ ? std::max(ahead, *clock_ahead_ - drift) : ahead;

  std::optional<Mark> marked;
  for (; !marks_.empty() && marks_.front().sent <= receipt.taken; marks_.pop_front()) {
    marked = marks_.front();
  }
  const std::size_t taken = receipt.taken - std::exchange(taken_, receipt.taken);
  for (; !ends_.empty() && ends_.front() <= taken_; ends_.pop_front()) ++messages_taken_;
  if ((taken > 0 || receipt.arriving) && !(ends_.empty() && messages_.empty())) {
    headway_ = {messages_taken_ + 1, now};
  }
  // With little on the way, the next heartbeat is about to arrive, as after a pause of the server.
  overdue_ = sent_ - taken_ > least_window ? receipt.overdue : std::nullopt;
  if (!marked) return;
  // By the server's clock, so that the receipt's own wait behind other frames does not count.
  resize_window(taken, marked->on_the_way,
                std::max(receipt.sent - *clock_ahead_ - marked->time, Duration{}));
}

// It falls at once to what the link has `carried` in the time allowed, and doubles in a round trip.
void Uplink::resize_window(std::size_t taken, std::size_t carried, Duration delay) {
  least_delay_ = std::min(least_delay_, delay);
  const Duration allowed = least_delay_ + queueing_allowed;
  const std::size_t wanted =
      delay > allowed ? std::min<std::size_t>(window_, carried * (allowed / 1ms) / (delay / 1ms))
                      : window_ + taken;
  window_ = std::clamp(wanted, least_window, protocol::largest_window);
}

std::size_t Uplink::window_to_inherit(Time now) const {
  const bool stuck = sent_ - taken_ > largest_piece && now - last_clear_ > stuck_after;
  return stuck ? std::min(window_, largest_piece) : window_;
}

}  // namespace strake::net
