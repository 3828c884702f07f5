#include "link/arrivals.hpp"

// The C library's tcp_info lacks the newer fields. Asio includes that one, so it cannot be here.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace strake::net {
namespace {

tcp_info info_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

Arrivals arrivals_at(int socket) {
  const Time now = LeaseClock::now();  // First, so that a pause here makes it early, not late.
  const tcp_info info = info_of(socket);
  return {now - std::chrono::milliseconds(info.tcpi_last_data_recv), info.tcpi_rcv_ooopack};
}

Departures departures_at(int socket) {
  const tcp_info info = info_of(socket);
  return {std::size_t{info.tcpi_snd_cwnd} * info.tcpi_snd_mss, info.tcpi_notsent_bytes};
}

}  // namespace strake::net
