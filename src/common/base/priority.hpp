#pragma once
#include <cstdint>

namespace strake {

// How a thread shares CPUs with the others of its process. None needs any privilege.
enum class Priority : std::uint8_t {
  // It runs briefly and others wait for it, so when it wakes it takes the CPU of any other kind.
  // That needs Linux 6.12.
  urgent,
  normal,
  // It takes nobody's CPU when it wakes, and gives way to any other kind. It still gets a sixth of
  // a busy CPU, so it does not starve while holding a latch.
  background,
};

// For the calling thread, which must be a normal one, and those that it starts from now on. It is
// only advice, and leaves a real-time or idle policy alone.
void set_priority(Priority priority);

}  // namespace strake
