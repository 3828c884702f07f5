#pragma once
#include <atomic>
#include <functional>
#include <memory>
#include <vector>

#include <boost/asio/steady_timer.hpp>

#include "base/time.hpp"

namespace strake::net {

// Ticks for all of a context's lines on one timer, and passes over those with nothing due.
class Ticker {
 public:
  struct Subscriber {
    std::atomic<Time> resting_until = Time::min();
    std::function<bool()> tick;  // Says whether it wants more. It must not throw.
  };

  explicit Ticker(boost::asio::io_context& context) : timer_(context) {}

  // For the context's thread.
  void add(std::shared_ptr<Subscriber> subscriber);
  // Starts waiting, if it is not, as after an exception has left the context.
  void resume();

 private:
  bool waiting_ = false;
  boost::asio::steady_timer timer_;
  std::vector<std::shared_ptr<Subscriber>> subscribers_;
};

}  // namespace strake::net
