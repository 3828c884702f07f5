#pragma once
#include <deque>
#include <limits>

#include "protocol/heartbeat.hpp"

namespace strake::net {

// Paces what the server sends to a client that may hold claims. It has no I/O or clock of its own.
//
// A client that is cut off goes on hearing whatever was already on its way, so its lease must run
// from when those bytes were sent. A healthy one can keep such a lease only if they are recent. So
// bytes wait at the server, not in the network: a window keeps a moment's worth on the way.
//
// It counts the bytes of the socket, since the connection began.
class Downlink {
 public:
  static constexpr std::size_t unlimited = std::numeric_limits<std::size_t>::max();

  Downlink(std::uint64_t written, Time now) { note_written(written, now); }

  // How much may be written. There is no limit until the client has begun to report.
  [[nodiscard]] std::size_t room(Time now);
  // The newest of the bytes were written no earlier than `when`.
  void note_written(std::uint64_t written, Time when);
  // Throws Malformed.
  void note_read(std::uint64_t read, Time now);

  // Whether what was sent without a window has arrived, but for a window's worth.
  [[nodiscard]] bool settled() const { return reached_.has_value(); }
  // From then on the lease runs from no later than this, whenever the client says that it heard.
  [[nodiscard]] Time heard_by() const;

 private:
  struct Mark {
    std::uint64_t bytes = 0;  // The count before `time`.
    Time time;
  };

  bool reporting_ = false;
  std::uint64_t written_ = 0;
  std::uint64_t read_ = 0;
  std::deque<Mark> writes_;      // Of which the client has reported nothing.
  std::deque<Mark> reads_;       // The recent ones.
  std::optional<Time> reached_;  // What the server sent at this time has reached the client.
  Duration least_delay_ = Duration::max();
};

}  // namespace strake::net
