#pragma once
#include <mutex>

#include "base/thread_safety.hpp"

namespace strake::client {

// One mutex guards a Client, its session and what its transactions share with them. They reach it
// by different references, which Clang's analysis would take for different mutexes. So annotations
// name this instead. It stands for the mutex of the client at hand, and is never used at run time.
struct STRAKE_THREAD_SAFETY(capability("mutex")) ClientMutex {
  // For a lambda that is called with it held. It does nothing at run time.
  void assume_held() const STRAKE_THREAD_SAFETY(assert_capability(this)) {}
};
inline constexpr ClientMutex client_mutex;

// Holds a client's mutex. A function that is passed one may unlock it for a while.
class STRAKE_THREAD_SAFETY(scoped_lockable) ClientLock : public std::unique_lock<std::mutex> {
 public:
  explicit ClientLock(std::mutex& mutex) STRAKE_THREAD_SAFETY(acquire_capability(client_mutex))
      : unique_lock(mutex) {}
  ClientLock(std::mutex& mutex, std::defer_lock_t defer)
      STRAKE_THREAD_SAFETY(locks_excluded(client_mutex))
      : unique_lock(mutex, defer) {}
  ClientLock(std::mutex& mutex, std::adopt_lock_t adopt) STRAKE_REQUIRES(client_mutex)
      : unique_lock(mutex, adopt) {}
  ClientLock(const ClientLock&) = delete;
  ClientLock& operator=(const ClientLock&) = delete;
  ~ClientLock() STRAKE_THREAD_SAFETY(release_capability()) = default;

  void lock() STRAKE_THREAD_SAFETY(acquire_capability(client_mutex)) STRAKE_UNCHECKED {
    unique_lock::lock();
  }
  void unlock() STRAKE_THREAD_SAFETY(release_capability(client_mutex)) STRAKE_UNCHECKED {
    unique_lock::unlock();
  }
};

}  // namespace strake::client
