#pragma once
#include <cstdint>

namespace strake {

// What the log's forces show of the disk.
enum class DiskState : std::uint8_t {
  quick,      // Small writes keep out of the log's way.
  slow,       // It has few operations to spare, so writes are fewer and larger.
  saturated,  // It is slow, and forces keep stalling. Folding gives way while it can.
};

}  // namespace strake
