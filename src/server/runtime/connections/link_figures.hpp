#pragma once
#include "core/host/host_services.hpp"

namespace strake::server {

// What the kernel has measured of a TCP connection. All zero if it will not say.
[[nodiscard]] core::HostReport::Link measure_link(int socket);

}  // namespace strake::server
