#include "link/arrivals.hpp"

// The C library's tcp_info lacks the newer fields. Asio includes that one, so it cannot be here.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace strake::net {

Arrivals arrivals_at(int socket) {
  const Time now = LeaseClock::now();  // First, so that a pause here makes it early, not late.
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return {now - std::chrono::milliseconds(info.tcpi_last_data_recv), info.tcpi_rcv_ooopack};
}

}  // namespace strake::net
