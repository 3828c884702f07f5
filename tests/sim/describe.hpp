#pragma once
#include "sim/network.hpp"

namespace strake::sim {

// One line of a trace. `number` counts the connection's frames in that direction, from 0.
[[nodiscard]] std::string describe(const Packet& packet, Direction direction, std::size_t number);

}  // namespace strake::sim
