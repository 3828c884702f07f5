#pragma once
#include <mutex>

#include "base/thread_safety.hpp"

namespace strake {

// A std::mutex with the annotations that libstdc++'s lacks.
class STRAKE_THREAD_SAFETY(capability("mutex")) Mutex {
 public:
  void lock() STRAKE_THREAD_SAFETY(acquire_capability()) { mutex_.lock(); }
  void unlock() STRAKE_THREAD_SAFETY(release_capability()) { mutex_.unlock(); }
  [[nodiscard]] bool try_lock() STRAKE_THREAD_SAFETY(try_acquire_capability(true)) {
    return mutex_.try_lock();
  }
  // Tells the analysis of a lock that it cannot see, such as one in a field. It does nothing else.
  void assume_held() const STRAKE_THREAD_SAFETY(assert_capability(this)) {}

 private:
  friend class MutexLock;

  std::mutex mutex_;
};

// Holds a mutex for a scope, and may let go of it meanwhile. It is a std::unique_lock, so that a
// condition variable can wait on it.
class STRAKE_THREAD_SAFETY(scoped_lockable) MutexLock : public std::unique_lock<std::mutex> {
 public:
  explicit MutexLock(Mutex& mutex) STRAKE_THREAD_SAFETY(acquire_capability(mutex))
      : unique_lock(mutex.mutex_) {}
  // After a try_lock() that succeeded.
  MutexLock(Mutex& mutex, std::adopt_lock_t adopt) STRAKE_REQUIRES(mutex)
      : unique_lock(mutex.mutex_, adopt) {}
  MutexLock(const MutexLock&) = delete;
  MutexLock& operator=(const MutexLock&) = delete;
  ~MutexLock() STRAKE_THREAD_SAFETY(release_capability()) = default;

  void lock() STRAKE_THREAD_SAFETY(acquire_capability()) { unique_lock::lock(); }
  void unlock() STRAKE_THREAD_SAFETY(release_capability()) { unique_lock::unlock(); }
};

}  // namespace strake
