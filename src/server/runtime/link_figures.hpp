#pragma once
#include "core/host_services.hpp"

namespace strake::server {

// What the kernel has measured of a TCP connection. All zero if it will not say.
[[nodiscard]] core::HostReport::Link measure_link(int socket);

struct Outflow {
  std::uint64_t delivered = 0;  // About how many bytes have arrived, in order or not.
  std::uint64_t in_flight = 0;
  Duration queueing{};  // How much longer the round trip is than it can be.
};
[[nodiscard]] Outflow measure_outflow(int socket);

}  // namespace strake::server
