#include <pthread.h>

#include "sim/scheduler.hpp"

// The linker sends the product's calls here, so that a simulated thread can be interrupted
// between any two of its critical sections, as a real one can.
namespace {

int held = 0;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

int note(int result, int change) {
  if (result == 0) held += change;
  return result;
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming): the linker's names.
extern "C" {

int __real_pthread_mutex_lock(pthread_mutex_t* mutex);
int __real_pthread_mutex_trylock(pthread_mutex_t* mutex);
int __real_pthread_mutex_unlock(pthread_mutex_t* mutex);

int __wrap_pthread_mutex_lock(pthread_mutex_t* mutex) {
  if (held == 0) strake::sim::Scheduler::maybe_preempt();
  return note(__real_pthread_mutex_lock(mutex), 1);
}

int __wrap_pthread_mutex_trylock(pthread_mutex_t* mutex) {
  return note(__real_pthread_mutex_trylock(mutex), 1);
}

int __wrap_pthread_mutex_unlock(pthread_mutex_t* mutex) {
  return note(__real_pthread_mutex_unlock(mutex), -1);
}
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)
