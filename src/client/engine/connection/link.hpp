#pragma once
#include <atomic>
#include <bit>
#include <condition_variable>
#include <mutex>
#include <string>

#include "base/buffer.hpp"
#include "base/time.hpp"
#include "engine/connection/unattended.hpp"
#include "protocol/failure.hpp"

namespace strake::client {

// All that a client needs from outside: connections, a clock and a way to wait.
class Link {
 public:
  // Numbers the attempts to connect, so that a late event from an old one can be ignored.
  using Attempt = std::uint64_t;
  // One thread at a time waits on it.
  using Wakeup = std::condition_variable;

  // Called one at a time for each attempt, with none of the Link's locks held, and from inside no
  // call but wait().
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_connected(Attempt attempt) = 0;
    virtual void on_frame(Attempt attempt, Bytes frame) = 0;
    // The cause is `denied` if the server is not the one that the URL names,
    // `limit_exceeded` if this process lacks something, and else `unavailable`.
    virtual void on_closed(Attempt attempt, const protocol::Failure& why) = 0;
    // When bytes last came from the server, whether or not they made a frame.
    virtual void on_heard(Attempt /*attempt*/, Time /*when*/) {}
    // When the server last got more of the messages that are on their way to it. The first of them
    // has this number, counting from 1 after the Hello.
    virtual void on_sending(Attempt /*attempt*/, std::uint64_t /*message*/, Time /*when*/) {}
    // At that time this message, and so the later ones, had yet to leave this process.
    virtual void on_waiting(Attempt /*attempt*/, std::uint64_t /*message*/, Time /*when*/) {}
    // When a slow link last delivered part of a frame.
    virtual void on_receiving(Attempt /*attempt*/, Time /*when*/) {}
    // About every 50 ms.
    virtual void on_tick() = 0;
  };

  virtual ~Link() = default;
  virtual void start(Listener& listener) = 0;
  // Makes a brief attempt to send what is queued. Once it returns, the listener is not called.
  virtual void stop() = 0;

  // These are called with the client's mutex held, and never block. Attempts at different
  // addresses may be under way at once. An empty address is that of the link's usual server.
  virtual void connect(Attempt attempt, const std::string& address) = 0;
  // If it throws, the frame may or may not arrive.
  virtual void send(Attempt attempt, Buffer frame) = 0;
  virtual void disconnect(Attempt attempt) = 0;
  // on_tick() has nothing to do before `time`, so it need not be called.
  virtual void rest_until(Time /*time*/) {}

  [[nodiscard]] virtual Time now() = 0;
  [[nodiscard]] virtual std::uint64_t random() = 0;
  // Unlocks until wake() is called with `wakeup`, or until `deadline`, or for less.
  virtual void wait(std::unique_lock<std::mutex>& lock, Time deadline, Wakeup& wakeup) = 0;
  // Ends one wait, after a frame or disconnect(). The client's mutex may or may not be held.
  virtual void wake(Wakeup& wakeup) = 0;
  // Whether the calling thread is to give up as though its time had run out, as after Ctrl-C.
  [[nodiscard]] virtual bool interrupted() { return Unattended::abandoned(); }
  // Tells the calling thread from every other, even one that has ended. It points to nothing.
  [[nodiscard]] virtual const void* thread() {
    static std::atomic<std::uintptr_t> threads = 0;
    static thread_local const std::uintptr_t number = ++threads;
    return std::bit_cast<const void*>(number);
  }
};

}  // namespace strake::client
