#pragma once
#include <functional>
#include <thread>

#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>

namespace strake::server {

// Takes SIGTERM and SIGINT on a thread of its own, so that they are heard even if the thread that
// makes it is stuck. Once it has gone they end the process at once, which is just as safe.
class StopSignals {
 public:
  explicit StopSignals(std::function<void()> stop);
  StopSignals(const StopSignals&) = delete;
  StopSignals& operator=(const StopSignals&) = delete;
  ~StopSignals();

 private:
  boost::asio::io_context context_{1};
  boost::asio::signal_set signals_;
  std::jthread thread_;
};

}  // namespace strake::server
