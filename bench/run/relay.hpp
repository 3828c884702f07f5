#pragma once
#include <memory>
#include <string>

#include "bench/work/workload.hpp"

namespace strake::bench {

// A TCP relay on loopback that makes a server seem far away, or a client silent.
class Relay {
 public:
  // Throws std::runtime_error unless the URL has a host and a port. Each connection carries at most
  // `bytes_per_second` each way, unless that is zero.
  Relay(const std::string& url, Duration round_trip, std::size_t bytes_per_second = 0);
  ~Relay();

  // The same URL, by way of the relay.
  [[nodiscard]] const std::string& url() const { return url_; }
  // Holds back all that would be delivered between these times, on new connections too.
  void silence(Clock::time_point from, Clock::time_point until);

 private:
  class Loop;
  std::unique_ptr<Loop> loop_;
  std::string url_;
};

}  // namespace strake::bench
