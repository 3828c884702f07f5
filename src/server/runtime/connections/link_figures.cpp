#include "runtime/connections/link_figures.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

namespace strake::server {
namespace {

// The C library's struct stops short of the kernel's, and their headers cannot be used together.
struct TcpFigures {
  std::array<std::byte, offsetof(tcp_info, tcpi_rtt)> before_round_trip;
  std::uint32_t round_trip_us;
  std::array<std::byte, 48> before_bytes;
  std::uint64_t bytes_acked;
  std::uint64_t bytes_received;
};
static_assert(offsetof(TcpFigures, bytes_acked) == 120);

}  // namespace

core::HostReport::Link measure_link(int socket) {
  TcpFigures figures{};
  socklen_t size = sizeof figures;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &figures, &size);
  return {figures.bytes_received, figures.bytes_acked,
          std::chrono::microseconds(figures.round_trip_us)};
}

}  // namespace strake::server
