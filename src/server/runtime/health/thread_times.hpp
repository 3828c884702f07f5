#pragma once
#include <map>
#include <vector>

#include "core/host/host_services.hpp"

namespace strake::server {

// How busy this process's threads are, as the kernel has counted. It costs those threads nothing.
class ThreadTimes {
 public:
  // By kind of thread. One that has ended counts as far as it was last seen.
  [[nodiscard]] std::vector<core::HostReport::Threads> measure();

 private:
  struct Seen {
    Duration running{};
    Duration runnable{};
  };

  std::map<std::string, Seen> seen_;  // By thread id.
  std::map<std::string, core::HostReport::Threads> kinds_;
};

}  // namespace strake::server
