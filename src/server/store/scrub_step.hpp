#pragma once
#include <cstdint>

namespace strake {

// How far the scrub's pass over the pages has come. The next begins once they are equal.
struct ScrubStep {
  std::uint64_t done = 0;
  std::uint64_t total = 0;
};

}  // namespace strake
