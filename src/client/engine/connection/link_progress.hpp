#pragma once
#include <algorithm>

#include "base/time.hpp"

namespace strake::client {

// `span` after `time`, or never.
[[nodiscard]] inline Time later(Time time, Duration span) {
  return span < never - time ? time + span : never;
}

// Work that outlasts every session must fail in the end.
inline constexpr unsigned most_breaks = 3;

// What the link has done for one request, and so the rule for every wait for a reply: its timeout
// does not run while the link is carrying the request, its reply, or what is ahead of either.
//
// Whose reply is arriving cannot be told until it is whole. But the server's messages come in
// order, so an answer to a request that was sent after the deadline shows that it has been missed,
// unless the server says that it holds the reply back. So other traffic never keeps a wait going
// for good, and nor does a peer that sends nothing.
class LinkProgress {
 public:
  // The link carried more of the request, or of something that is known to be ahead of it.
  void note_moved(Time when) { moved_ = std::max(moved_, when); }
  // It carried more of some message from the server.
  void note_receiving(Time when) { receiving_ = std::max(receiving_, when); }
  // The server holds the reply back for lack of room, so all that has come was ahead of it.
  void note_held_back() { note_moved(receiving_); }
  // A request that was sent then has been answered.
  void note_passed(Time sent) { passed_ = std::max(passed_, sent); }

  // The deadline of a wait that `began` with this one `due`.
  [[nodiscard]] Time put_off(Time due, Time began) const {
    const Time for_the_server = later(due, std::max(moved_, began) - began);
    if (passed_ >= for_the_server) return for_the_server;
    return later(due, std::max({moved_, receiving_, began}) - began);
  }

 private:
  Time moved_ = Time::min();
  Time receiving_ = Time::min();
  Time passed_ = Time::min();
};

// The deadline of a request that is repeated in each new session. A try that is lost leaves the
// next one the time that the link took, but only the first few do.
class Patience {
 public:
  explicit Patience(Time due) : deadline(due), due_(due) {}
  void note_lost() {
    if (++breaks_ > most_breaks) deadline = due_;
  }

  Time deadline;

 private:
  Time due_;
  unsigned breaks_ = 0;
};

}  // namespace strake::client
