#pragma once
#include <thread>

#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>

namespace strake::server {

// Ends the process if it has not stopped in time, whatever it is waiting for: a disk, a mount or
// the reader of its messages. That is as safe as a crash. Thread-safe.
class StopDeadline {
 public:
  // SIGTERM and SIGINT start the clock, even while the thread that acts on them is held up.
  StopDeadline();
  StopDeadline(const StopDeadline&) = delete;
  StopDeadline& operator=(const StopDeadline&) = delete;
  ~StopDeadline() { context_.stop(); }

  // For a stop that has another cause.
  void begin();

 private:
  boost::asio::io_context context_;
  boost::asio::signal_set signals_;
  boost::asio::steady_timer timer_{context_};
  std::jthread thread_;
};

}  // namespace strake::server
