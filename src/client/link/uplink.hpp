#pragma once
#include <algorithm>
#include <deque>

#include "protocol/heartbeat.hpp"

namespace strake::net {

// Decides what a client sends next on one connection. It has no I/O or clock of its own.
//
// A heartbeat that is late renews nothing, since its client may have died meanwhile. So messages
// wait here, not in the network: a window keeps only a moment's worth on the way, and heartbeats
// go between their pieces.
class Uplink {
 public:
  // The first is the Hello, which goes whole.
  void add(Buffer message) { messages_.push_back(std::move(message)); }
  // Call it until it gives nothing: after each of the other calls, and about once a second.
  [[nodiscard]] std::optional<protocol::Frame> next(Time now);

  // Some bytes came from the server at that time.
  void hear(Time when) { heard_ = std::max(heard_, when); }
  [[nodiscard]] Time heard() const { return heard_; }
  // Throws Malformed.
  void take(const protocol::LinkAck& ack, Time now);

  // The first message that has yet to leave, if any, counting from 1 after the Hello.
  [[nodiscard]] std::optional<std::uint64_t> first_waiting() const {
    if (messages_.empty()) return std::nullopt;
    return messages_taken_ + ends_.size() + 1;
  }

  // An ack that showed the link moving, while messages had yet to arrive whole.
  struct LinkProgress {
    std::uint64_t message = 0;  // The first of those, counting from 1 after the Hello.
    Time time;
  };
  [[nodiscard]] bool made_link_progress() const { return link_progress_.has_value(); }
  // The latest, if there has been one since the last call.
  [[nodiscard]] std::optional<LinkProgress> take_link_progress() {
    return std::exchange(link_progress_, {});
  }

 private:
  // The window's use at a moment, whose ack will show how long the link took.
  struct Mark {
    std::uint64_t sent = 0;
    Time time;
  };

  [[nodiscard]] protocol::Frame heartbeat(Time now, bool answer);
  [[nodiscard]] protocol::Frame cut_piece(Time now);
  void resize_window(std::size_t taken, Duration delay);

  static constexpr std::size_t first_window = 16 * limits::kib;

  std::deque<Buffer> messages_;
  bool greeted_ = false;
  std::uint64_t messages_taken_ = 0;
  std::deque<std::uint64_t> ends_;  // `sent_` at the end of each later message that has gone.
  std::optional<LinkProgress> link_progress_;

  Time heard_;
  std::optional<Time> last_beat_;
  Time reported_;                        // `heard_`, as of that heartbeat.
  std::optional<Duration> clock_ahead_;  // The server's is at least this far ahead of ours.
  Time last_ack_;

  std::size_t window_ = first_window;
  std::uint64_t sent_ = 0;  // These three count as LinkAck::taken does.
  std::uint64_t taken_ = 0;
  std::uint64_t answer_due_ = 0;  // An ack for this much will come unasked.
  std::deque<Mark> marks_;
  Time last_measured_;
  Duration least_delay_ = Duration::max();
};

}  // namespace strake::net
