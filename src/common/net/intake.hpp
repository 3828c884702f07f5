#pragma once
#include <list>
#include <vector>

#include "protocol/heartbeat.hpp"

namespace strake::net {

// The server's end of an Uplink. It has no I/O or clock of its own.
//
// Messages that the server is not ready for wait here, with no ack, so that the heartbeats
// behind them can still be read. The client's window bounds them.
class Intake {
 public:
  // Throws Malformed.
  void add(protocol::Frame frame, Time now);
  // A slow link has delivered more of a frame.
  void note_arriving();
  // Takes in what is waiting, up to the end of a message. Throws Malformed.
  [[nodiscard]] std::optional<Buffer> next();

  // Whether it is worth adding frames while next() is not being called.
  [[nodiscard]] bool has_room() const {
    return beating_ && waiting_cost_ < 2 * protocol::largest_window;
  }
  [[nodiscard]] bool waiting() const { return !waiting_.empty(); }
  [[nodiscard]] std::size_t memory() const { return waiting_cost_ + pieces_.capacity(); }

  // When the client last heard from the server, if that is news.
  [[nodiscard]] std::optional<Time> take_heard() { return std::exchange(news_, std::nullopt); }
  // If not, no ack is due on its own.
  [[nodiscard]] bool owes_ack() const { return owed_; }
  // An ack, if one is due. They are due sooner if they can go `with_message`.
  [[nodiscard]] std::optional<protocol::Frame> ack(Time now, bool with_message);

 private:
  void take(const protocol::Heartbeat& beat, Time now);

  std::list<protocol::Frame> waiting_;
  std::size_t waiting_cost_ = 0;
  std::vector<std::byte> pieces_;  // Of the message that is arriving.

  bool beating_ = false;
  Time heard_;
  std::optional<Time> news_;

  std::uint64_t taken_ = 0;
  std::uint64_t asked_for_ = 0;  // Until this much is taken, the client waits for each ack.
  bool owed_ = false;
  bool arriving_ = false;
  protocol::LinkAck last_ack_;
};

}  // namespace strake::net
