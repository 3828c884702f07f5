#pragma once
#include <pthread.h>

#include <atomic>

#include "base/thread_safety.hpp"

namespace strake {

// A mutex for what is held for less time than a wake-up takes, so it spins before it sleeps.
class STRAKE_THREAD_SAFETY(capability("latch")) Latch {
 public:
  Latch() = default;
  Latch(const Latch&) = delete;
  Latch& operator=(const Latch&) = delete;
  ~Latch() { pthread_mutex_destroy(&mutex_); }

  void lock() STRAKE_THREAD_SAFETY(acquire_capability()) {
    if (!seems_held_.load(std::memory_order_relaxed) || !spin()) pthread_mutex_lock(&mutex_);
    seems_held_.store(true, std::memory_order_relaxed);
  }
  void unlock() STRAKE_THREAD_SAFETY(release_capability()) {
    seems_held_.store(false, std::memory_order_relaxed);
    pthread_mutex_unlock(&mutex_);
  }

 private:
  // Says whether it got the latch.
  [[nodiscard]] bool spin();

  std::atomic<bool> seems_held_ = false;
  pthread_mutex_t mutex_ = PTHREAD_ADAPTIVE_MUTEX_INITIALIZER_NP;
};

// Holds a latch for a scope.
class STRAKE_THREAD_SAFETY(scoped_lockable) Latched {
 public:
  explicit Latched(Latch& latch) STRAKE_THREAD_SAFETY(acquire_capability(latch)) : latch_(latch) {
    latch_.lock();
  }
  Latched(const Latched&) = delete;
  Latched& operator=(const Latched&) = delete;
  ~Latched() STRAKE_THREAD_SAFETY(release_capability()) { latch_.unlock(); }

 private:
  Latch& latch_;
};

}  // namespace strake
