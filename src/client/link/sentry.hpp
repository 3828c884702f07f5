#pragma once
#include <functional>

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>

#include "base/containers.hpp"
#include "base/time.hpp"

namespace strake::net {

// Where one thread at a time sleeps until a socket is readable.
//
// Linux offers each arrival to a socket's exclusive watchers in the order that they were added, and
// stops at one that has a thread asleep. So a reply wakes only the thread that awaits it, anything
// else wakes the Sentry, and changing between the two takes no system call. Were both woken, it
// would only be slower.
class Lookout {
 public:
  // Make it before the Sentry gets the socket. Throws std::system_error.
  explicit Lookout(int socket);
  Lookout(const Lookout&) = delete;
  Lookout& operator=(const Lookout&) = delete;
  ~Lookout();

  // False if `span` has passed, or a signal has come. The Sentry may hear nothing of what ends it.
  [[nodiscard]] bool wait(Duration span) const;

 private:
  const int epoll_;
};

// Watches sockets for a context's thread.
class Sentry {
 public:
  // Throws std::system_error or Boost's.
  explicit Sentry(boost::asio::io_context& context);

  // `on_ready` is called when bytes arrive, room to write comes back or the connection ends, and
  // not again until more happens. Both are for the context's thread. Throws std::system_error.
  void add(int socket, std::function<void()> on_ready);
  void remove(int socket);

 private:
  void wait();
  void report();

  boost::asio::posix::stream_descriptor epoll_;
  HashMap<int, std::function<void()>> handlers_;
};

}  // namespace strake::net
