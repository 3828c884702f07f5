#include "base/time.hpp"

#include <windows.h>

namespace strake {

// The performance counter goes on through standby, hibernation and connected standby.
Time LeaseClock::now() noexcept {
  static const std::int64_t rate = [] {
    LARGE_INTEGER frequency;
    QueryPerformanceFrequency(&frequency);
    return frequency.QuadPart;
  }();
  LARGE_INTEGER ticks;
  QueryPerformanceCounter(&ticks);
  return Time(std::chrono::seconds(ticks.QuadPart / rate) +
              Duration(ticks.QuadPart % rate * std::nano::den / rate));
}

}  // namespace strake
