#pragma once
#include <condition_variable>
#include <utility>

#include "base/mutex.hpp"
#include "base/time.hpp"

namespace strake::server {

// Tells any one of its threads that there is work. Raising it while they are all busy makes no
// system call.
class Signal {
 public:
  void raise() {
    set(&Signal::raised_);
    changed_.notify_one();
  }
  void close() {
    set(&Signal::closed_);
    changed_.notify_all();
  }

  // Waits until it is raised, and lowers it. False once it is closed and not raised.
  [[nodiscard]] bool wait() {
    MutexLock lock(mutex_);
    changed_.wait(lock, [this]() STRAKE_REQUIRES(mutex_) { return raised_ || closed_; });
    return std::exchange(raised_, false);
  }

  // Likewise, but it waits no longer than until `due`, and is then true.
  [[nodiscard]] bool wait_until(Time due) {
    if (due == never) return wait();
    MutexLock lock(mutex_);
    changed_.wait_for(lock, due - LeaseClock::now(),
                      [this]() STRAKE_REQUIRES(mutex_) { return raised_ || closed_; });
    return std::exchange(raised_, false) || !closed_;
  }

 private:
  void set(bool Signal::* flag) {
    const MutexLock lock(mutex_);
    this->*flag = true;
  }

  Mutex mutex_;
  std::condition_variable changed_;
  bool raised_ STRAKE_GUARDED_BY(mutex_) = false;
  bool closed_ STRAKE_GUARDED_BY(mutex_) = false;
};

}  // namespace strake::server
