#pragma once
#include <mutex>
#include <string>
#include <vector>

#include "base/buffer.hpp"
#include "base/time.hpp"
#include "engine/unattended.hpp"
#include "protocol/failure.hpp"

namespace strake::client {

// All that a client needs from outside: connections, a clock and a way to wait.
class Link {
 public:
  // Numbers the attempts to connect, so that a late event from an old one can be ignored.
  using Attempt = std::uint64_t;
  using Thread = const void*;

  // Called one at a time, with none of the Link's locks held, and from inside no call but wait().
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_connected(Attempt attempt) = 0;
    virtual void on_frame(Attempt attempt, Bytes frame) = 0;
    // The cause is `denied` if the server is not the one that the URL names, `limit_exceeded` if
    // this process has run out of something, and else `unavailable`.
    virtual void on_closed(Attempt attempt, const protocol::Failure& why) = 0;
    // About every 50 ms.
    virtual void on_tick() = 0;
  };

  virtual ~Link() = default;
  virtual void start(Listener& listener) = 0;
  // Makes a brief attempt to send what is queued. Once it returns, the listener is not called.
  virtual void stop() = 0;

  // Those that the URL names. A link that can reach only one server need not name it.
  [[nodiscard]] virtual std::vector<std::string> addresses() { return {""}; }

  // These are called with the client's mutex held, and never block. Several attempts may be under
  // way at once.
  virtual void dial(Attempt attempt, const std::string& address) = 0;
  virtual void transmit(Attempt attempt, Buffer frame) = 0;
  virtual void hang_up(Attempt attempt) = 0;
  // on_tick() has nothing to do before `time`, so it need not be called.
  virtual void rest_until(Time /*time*/) {}

  [[nodiscard]] virtual Time now() = 0;
  [[nodiscard]] virtual std::uint64_t random() = 0;
  // Unlocks until wake() or `deadline`, or for less.
  virtual void wait(std::unique_lock<std::mutex>& lock, Time deadline) = 0;
  // Ends every wait, after a frame or hang_up(). The client's mutex may or may not be held.
  virtual void wake() = 0;
  // Whether the calling thread is to give up as though its time had run out, as after Ctrl-C.
  [[nodiscard]] virtual bool interrupted() { return Unattended::abandoned(); }
  // Tells the calling thread from every other that is running.
  [[nodiscard]] virtual Thread thread() {
    static thread_local const char self = 0;
    return &self;
  }
};

}  // namespace strake::client
