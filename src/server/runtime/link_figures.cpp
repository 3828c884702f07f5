#include "runtime/link_figures.hpp"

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
  std::array<std::byte, 12> before_least;
  std::uint32_t least_round_trip_us;
  std::array<std::byte, 40> before_delivered;
  std::uint32_t packets_delivered;
};
static_assert(offsetof(TcpFigures, packets_delivered) == 192);

template <class Figures>
Figures figures_of(int socket) {
  Figures figures{};
  socklen_t size = sizeof figures;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &figures, &size);
  return figures;
}

}  // namespace

Outflow measure_outflow(int socket) {
  const auto figures = figures_of<TcpFigures>(socket);
  const auto packets = figures_of<tcp_info>(socket);
  const std::uint64_t size = packets.tcpi_snd_mss;
  const std::chrono::microseconds round_trip(figures.round_trip_us);
  return {size * figures.packets_delivered,
          size * (packets.tcpi_unacked - packets.tcpi_sacked - packets.tcpi_lost +
                  packets.tcpi_retrans),
          round_trip - std::chrono::microseconds(figures.least_round_trip_us)};
}

core::HostReport::Link measure_link(int socket) {
  const auto figures = figures_of<TcpFigures>(socket);
  return {figures.bytes_received, figures.bytes_acked,
          std::chrono::microseconds(figures.round_trip_us)};
}

}  // namespace strake::server
