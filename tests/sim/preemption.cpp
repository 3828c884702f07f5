#include "sim/preemption.hpp"

#include <pthread.h>

#include "base/check.hpp"
#include "sim/scheduler.hpp"

// The linker sends the product's calls here, so that a simulated thread can be interrupted
// between any two of its critical sections, as a real one can. It can also be interrupted while it
// holds a Latch, and others then wait for that. So only a Task may take one.
namespace {

int held = 0;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

bool is_latch(const pthread_mutex_t* mutex) {
  return mutex->__data.__kind == PTHREAD_MUTEX_ADAPTIVE_NP;
}

int note(const pthread_mutex_t* mutex, int result, int change) {
  if (result == 0 && !is_latch(mutex)) held += change;
  return result;
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming): the linker's names.
extern "C" {

int __real_pthread_mutex_lock(pthread_mutex_t* mutex);
int __real_pthread_mutex_trylock(pthread_mutex_t* mutex);
int __real_pthread_mutex_unlock(pthread_mutex_t* mutex);

int __wrap_pthread_mutex_lock(pthread_mutex_t* mutex) {
  if (held == 0 && is_latch(mutex) && strake::sim::before_latch) strake::sim::before_latch();
  if (held == 0) strake::sim::Scheduler::maybe_preempt();
  if (!is_latch(mutex)) return note(mutex, __real_pthread_mutex_lock(mutex), 1);
  while (__real_pthread_mutex_trylock(mutex) != 0) {
    strake::check(held == 0, "no latch is awaited under a mutex");
    strake::sim::Scheduler::await_release(mutex);
  }
  return 0;
}

int __wrap_pthread_mutex_trylock(pthread_mutex_t* mutex) {
  return note(mutex, __real_pthread_mutex_trylock(mutex), 1);
}

int __wrap_pthread_mutex_unlock(pthread_mutex_t* mutex) {
  if (is_latch(mutex)) strake::sim::Scheduler::note_release(mutex);
  return note(mutex, __real_pthread_mutex_unlock(mutex), -1);
}
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)
