#include "base/forks.hpp"

#include <pthread.h>

#include <new>

namespace strake {

void on_fork(void (*before)(), void (*in_parent)(), void (*in_child)()) {
  if (pthread_atfork(before, in_parent, in_child) != 0) throw std::bad_alloc();
}

}  // namespace strake
