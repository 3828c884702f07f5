#include "base/latch.hpp"

#include "base/time.hpp"

namespace strake {

// The C library gives up after a few microseconds. Then the latch stands free while each sleeper
// wakes, and a busy one serves a fifth fewer.
bool Latch::spin() {
  constexpr Duration longest = std::chrono::microseconds(50);
  for (const Time until = LeaseClock::now() + longest; LeaseClock::now() < until;) {
    if (!seems_held_.load(std::memory_order_relaxed) && pthread_mutex_trylock(&mutex_) == 0) {
      return true;
    }
#ifdef __x86_64__
    __builtin_ia32_pause();
#endif
  }
  return false;
}

}  // namespace strake
