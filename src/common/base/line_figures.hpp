#pragma once
#include <cstdint>

namespace strake {

// How many wait in a line now, and how many ever have.
struct LineFigures {
  std::uint64_t waiting = 0;
  std::uint64_t held = 0;
};

}  // namespace strake
