#include "base/latch.hpp"

#include <sched.h>

#include "base/time.hpp"

namespace strake {

// The C library gives up after a few microseconds. Then the latch stands free while each sleeper
// wakes, and a busy one serves a fifth fewer. But nobody is in a hurry for a background thread.
bool Latch::spin() {
  const auto spin_for = [this](Duration span) {
    for (const Time until = LeaseClock::now() + span; LeaseClock::now() < until;) {
      if (!seems_held_.load(std::memory_order_relaxed) && pthread_mutex_trylock(&mutex_) == 0) {
        return true;
      }
#ifdef __x86_64__
      __builtin_ia32_pause();
#endif
    }
    return false;
  };
  using std::chrono::microseconds;
  return spin_for(microseconds(5)) ||
         (sched_getscheduler(0) != SCHED_BATCH && spin_for(microseconds(45)));
}

}  // namespace strake
