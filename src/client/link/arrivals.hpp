#pragma once
#include <cstdint>

#include "base/time.hpp"

namespace strake::net {

// What the kernel knows of the packets that have reached a TCP socket, read or not.
struct Arrivals {
  Time last;  // When the last byte came that could be read.
  // How many have come behind one that was lost. They cannot be read until it has been sent again,
  // which takes seconds on a slow link with a long queue. Linux counts them since 5.4.
  std::uint32_t out_of_order = 0;
};

[[nodiscard]] Arrivals arrivals_at(int socket);

}  // namespace strake::net
