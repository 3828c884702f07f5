// Preloaded by scripts/shake, it stalls threads at random where they hand work to one another, so
// that orders of events which a busy machine gives once a month come up in a few runs.
#include <dlfcn.h>
#include <sys/random.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <chrono>
#include <cmath>
#include <cstdlib>
#include <random>
#include <thread>

namespace {

using Clock = std::chrono::steady_clock;
using Milliseconds = std::chrono::duration<double, std::milli>;

// One thread's stalls. It neither allocates nor locks, since the allocator's own locks lead here.
class Shaker {
 public:
  void maybe_stall() {
    if (!happens(chance_)) return;
    const Clock::time_point now = Clock::now();
    if (now < paid_until_) return;
    const Milliseconds stall{happens(0.03) ? between(50, longest()) : between(0.1, 50)};
    // After a burst, stalls take a third of the time at most, so that a busy thread still gets on.
    paid_until_ = std::max(paid_until_, now - std::chrono::milliseconds(100)) +
                  std::chrono::ceil<Clock::duration>(3 * stall);
    if (happens(0.1)) chance_ = draw_chance();
    std::this_thread::sleep_for(stall);
  }

  // How long after its time a timer rings.
  std::chrono::nanoseconds lateness() {
    return std::chrono::ceil<std::chrono::nanoseconds>(
        Milliseconds(happens(0.3) ? between(1, longest()) : 0));
  }

 private:
  static double longest() {
    const char* text = std::getenv("LONGEST_STALL_MS");  // NOLINT(concurrency-mt-unsafe)
    return text != nullptr ? std::strtod(text, nullptr) : 500;
  }
  static unsigned draw_seed() {
    unsigned seed = 0;
    if (getrandom(&seed, sizeof seed, 0) < 0) std::abort();
    return seed;
  }

  double fraction() { return std::uniform_real_distribution<>()(random_); }
  bool happens(double chance) { return fraction() < chance; }
  // Each order of magnitude is as likely as any other.
  double between(double low, double high) { return low * std::pow(high / low, fraction()); }
  double draw_chance() { return between(0.001, 0.5); }

  std::minstd_rand random_{draw_seed()};
  double chance_ = draw_chance();  // Races show when one thread is much slower than another.
  Clock::time_point paid_until_;
};

[[gnu::tls_model("initial-exec")]] thread_local Shaker shaker;

void maybe_stall() {
  const int error = errno;
  shaker.maybe_stall();
  errno = error;
}

// Every call below takes at most seven integers or pointers, so one signature forwards them all.
using Call = long(long, long, long, long, long, long, long);

Call* original(std::atomic<Call*>& cached, const char* name) {
  if (cached == nullptr) cached = reinterpret_cast<Call*>(dlsym(RTLD_NEXT, name));
  return cached;
}

}  // namespace

#define STALL_AFTER(name)                                                      \
  [[gnu::visibility("default")]] Call shaken_##name asm(#name);                \
  long shaken_##name(long a, long b, long c, long d, long e, long f, long g) { \
    static constinit std::atomic<Call*> cached;                                \
    const long result = original(cached, #name)(a, b, c, d, e, f, g);          \
    maybe_stall();                                                             \
    return result;                                                             \
  }

// NOLINTBEGIN(misc-use-internal-linkage)
// A thread has let another go ahead. Futexes are reached through syscall().
STALL_AFTER(pthread_create)
STALL_AFTER(pthread_mutex_unlock)
STALL_AFTER(pthread_rwlock_unlock)
STALL_AFTER(pthread_cond_signal)
STALL_AFTER(pthread_cond_broadcast)
STALL_AFTER(sem_post)
STALL_AFTER(syscall)
STALL_AFTER(connect)
STALL_AFTER(send)
STALL_AFTER(sendmsg)
STALL_AFTER(shutdown)
STALL_AFTER(close)
// It has changed a file.
STALL_AFTER(write)
STALL_AFTER(pwrite)
STALL_AFTER(pwritev2)
STALL_AFTER(fsync)
STALL_AFTER(fdatasync)
STALL_AFTER(renameat)
STALL_AFTER(unlinkat)
// It has been woken, and has yet to act.
STALL_AFTER(epoll_wait)
STALL_AFTER(poll)
STALL_AFTER(ppoll)
STALL_AFTER(recv)
STALL_AFTER(recvmsg)

[[gnu::visibility("default")]] long set_timer(int timer, int flags, const itimerspec* when,
                                              long old) asm("timerfd_settime");
long set_timer(int timer, int flags, const itimerspec* when, long old) {
  static constinit std::atomic<Call*> cached;
  itimerspec later = *when;
  if (timespec& due = later.it_value; due.tv_sec != 0 || due.tv_nsec != 0) {  // Zero means never.
    const auto [seconds, rest] = std::div(due.tv_nsec + shaker.lateness().count(), 1'000'000'000L);
    due = {due.tv_sec + seconds, rest};
  }
  Call* set = original(cached, "timerfd_settime");
  return set(timer, flags, reinterpret_cast<long>(&later), old, 0, 0, 0);
}
// NOLINTEND(misc-use-internal-linkage)
