#pragma once
#include <functional>
#include <memory>

#include <boost/asio/io_context.hpp>

#include "base/containers.hpp"

namespace strake::net {

// Watches sockets for a context's thread. Unlike Asio's own watch, it can be called off from
// another thread, so a thread that awaits a reply can read it without waking this one.
class SocketWatcher {
 public:
  struct Interest {
    bool reading = false;
    bool writing = false;
  };

  explicit SocketWatcher(boost::asio::io_context& context);
  ~SocketWatcher();

  // Starts waiting, if it is not: at first, and after an exception has left the context.
  void resume();

  // These two are for the context's thread. add() throws std::system_error.
  void add(int socket, std::function<void()> on_ready);
  void remove(int socket);
  // Has `on_ready` called once, when the socket is ready or has failed. It replaces the last
  // interest, and may be called from any thread.
  void expect(int socket, Interest interest);

 private:
  struct System;  // What the operating system's way of waiting needs.

  void report();

  const std::unique_ptr<System> system_;
  bool waiting_ = false;
  HashMap<int, std::function<void()>> handlers_;
};

}  // namespace strake::net
