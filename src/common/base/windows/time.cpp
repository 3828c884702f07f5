#include "base/time.hpp"

#include <windows.h>

#include "base/sleep_finder.hpp"

namespace strake {

namespace {

SleepFinder::Reading read_clocks() {
  static const std::int64_t rate = [] {
    LARGE_INTEGER frequency;
    QueryPerformanceFrequency(&frequency);
    return frequency.QuadPart;
  }();
  FILETIME day;
  GetSystemTimePreciseAsFileTime(&day);
  constexpr std::int64_t start_of_1970 = 116'444'736'000'000'000;  // In units of 100 ns.
  const std::int64_t units = (std::int64_t{day.dwHighDateTime} << 32) + day.dwLowDateTime;
  LARGE_INTEGER ticks;
  QueryPerformanceCounter(&ticks);
  return {Duration((units - start_of_1970) * 100),
          std::chrono::seconds(ticks.QuadPart / rate) +
              Duration(ticks.QuadPart % rate * std::nano::den / rate)};
}

}  // namespace

// The counter should run through sleep, but under Wine it may not.
Time LeaseClock::now() noexcept {
  static SleepFinder finder(read_clocks());
  return Time(finder.now(read_clocks));
}

}  // namespace strake
